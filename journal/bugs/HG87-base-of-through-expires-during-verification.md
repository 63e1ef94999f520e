# HG87: the base of `--through` expired while the command verified the copy

Status: fixed

- **Found by** an independent model test of the pin of [HG2](HG2-follower-expires-base-of-through.md). The code before the pin had it too.
- **Symptom.** `promote --through` started halfway into the deletion delay, and accepted its txid. It then refused it before the fence, and the deleted tenant was unrecoverable.
- **Cause.** The pin followed the verification, which takes as long as `logkv verify`.
- **Fix.** The command creates a pin directly after its first check of the txid, and another every 10 minutes until its preparation ends.
- **Cost.** A command that fails in its preparation now also delays the copy's erasure by up to an hour. Deleting the pin then would let the base expire before the repeat.
- **Tests.** `follower_expires_no_base_of_a_promotion_through_a_txid_during_its_verification` failed without the fix. `renewed_pin_ends_only_after_its_renewal` tests the renewal alone.
