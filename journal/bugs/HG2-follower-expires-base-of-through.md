# HG2: a follower expired the base of `--through` after its check

Status: fixed, unless the fence follows the check by over an hour, or a follower that ignores the pin goes unnoticed

- **Found by** reading the [fix](HG2-promotion-fences-unusable-copy.md) of the other cases, and confirmed on virtual time.
- **Symptom.** `promote --through` fenced the source, and then failed because the txid was below the oldest retained state.
- **Cause.** Only the record `Promoting` stops the expiry, and it followed the fence.
- **Fix.** With `--through`, the command creates a *pin* under `copy/pins/`, takes the copy over, which ends a pass that has started before the pin, and looks the base up again.
  No run expires a base while a pin is under an hour old, or while the source is fenced for its copy. The promotion deletes the pins, and a follower those that have ended.
- **First fix.** Only the takeover, after which a follower stands by for 10 s. A slower fence, or a follower that started meanwhile, still lost the base.
- **Cost.** A PUT, and a listing for each pass of the expiry. A command that never fences delays the erasure in the copy by up to an hour.
- **Failed attempt.** The record `Promoting` before the fence closed every case, but ended the replication if the fence failed ([HG31](HG31-failed-promotion-through-ends-follower.md)), which is worse and more likely.
- **What remains.** If the fence arrives over an hour after the pin, the base can expire. The source is then fenced, and the command can still complete with a later txid.
  A follower of release 0.4 or of 26f06ec8 ignores the pin. A command that [cannot take over](HG24-promotion-starves-beside-earlier-follower.md) does not end a pass that has just started.
- **Why a limit is needed.** A killed command and one whose PUT of the terminal claim is delayed leave the same objects in both buckets. That PUT can have no condition on the copy, and a follower never writes to the source, so it cannot cancel it.
  A follower therefore either keeps the base for ever after a kill, which ends the erasure, or gives it up at some time before the PUT may arrive.
- **Tests.** `follower_expires_no_base_of_a_promotion_through_a_txid_for_an_hour_before_the_fence`, `…_after_the_fence` and `follower_expires_no_base_while_the_source_is_fenced_for_its_copy`.
  `test_paused_promotion_through_a_txid_keeps_its_base` in `tests/known_issues` is an expected failure.

## Verdict of an independent model review

**The proof covers only the limit of an hour.** It holds for that, since a backup must not write to its source, and a copy must erase.
It does not cover a follower of an earlier release, which ignores the pin, or the pass that `prepare_copy` leaves running after `Contended`. One real attempt at those has failed (HG31).
**A fix is left to try:** `--through` can refuse before the fence while a follower of release 0.4 appends records, which its bases without `-checked` show, and whenever the takeover is `Contended`.
The upgrade steps already ask the operator to stop that follower. A follower of 26f06ec8 needs another sign, such as a tag in the `run_id` of those that obey pins.

## The refusal beside a follower of release 0.4

- **Fix.** If the source is not fenced yet and the newest base is of release 0.4, `--through` watches the records for 3 s. It refuses before the fence if the same run has appended two more.
  On the running programs it refused beside a follower of 0.4, and succeeded at once after that was killed, or replaced by this release.
- **Cost.** 3 s on such a copy, and the operator must stop that follower, even for a txid that is far from its expiry.
  An independent model test showed that a follower of this release is refused too, until its first round has replaced the base of 0.4. The message had called it one of 0.4, and now names only the index.
- **Not covered.** A follower of 0.4 that is paused, cut off from the source or standing by during those 3 s, and one of 26f06ec8. A tag for the runs that obey pins would also refuse the followers of 3b583c92, which obey them.
- **Not built: a refusal after `Contended`.** That result follows 40 conflicts, so at least 25 s after the pin, and a pass waits at most 5 s for the source between its listing of the pins and its record.
  Only a stalled request of the pass exceeds that, whereas the refusal would hit every distant destination.
- **Test.** `promotion_through_a_txid_is_refused_while_a_follower_of_release_0_4_runs`.
