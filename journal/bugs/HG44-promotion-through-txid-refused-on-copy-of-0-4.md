# HG44: `promote --through` was refused on a copy that release 0.4 had written

Status: fixed

- **Found by** an independent model test of the operator's tools. A regression of the fix of HG26.
- **Symptom.** With a source in format 5, the command demanded a new follower that has caught up, which cannot exist once the source has expired the later segments. On a backup of 0.4, the repeat of a failed run got the same refusal, although that backup never had a follower.
- **Cause.** `require_upgraded_follower` also applied to `--through`, which needs no new base. A failed run leaves the status `Following` with the unchecked base, which the check took for a follower of 0.4.
- **Fix.** The check does not apply to `--through`.
- **Cost.** Like `--force`, `--through` does not detect that processes of 0.4 may wait on the copy. They exit after the fence, and must be restarted with this release (HG26).
- **Tests.** `promotion_through_a_txid_accepts_a_copy_that_release_0_4_has_followed` and `failed_promotion_through_a_txid_is_repeatable_on_a_backup_of_release_0_4`.
