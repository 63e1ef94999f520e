# HG2: a follower expired the base of `--through` after its check

Status: fixed, unless the fence takes over 10 s or a follower starts meanwhile

- **Found by** reading the [fix](HG2-promotion-fences-unusable-copy.md) of the other cases, and confirmed on virtual time.
- **Symptom.** `promote --through` fenced the source, and then failed because the txid was below the oldest retained state.
- **Cause.** Only the record `Promoting` stops the expiry, and it followed the fence.
- **Fix.** With `--through`, the command takes the copy over and looks the base up again. The follower then stands by for 10 s, and expires nothing once it sees the fence.
- **Failed attempt.** The record `Promoting` before the fence closed every case, but ended the replication if the fence failed ([HG31](HG31-failed-promotion-through-ends-follower.md)), which is worse and more likely.
- **What remains.** A follower that starts or resumes between the check and the fence can expire the base, if the txid leaves the deletion delay just then. The source is fenced, and the command can still complete with a later txid.
  A follower cannot tell a paused command from a killed one. If it waited for either without a limit, a kill would stop the erasure in the copy for good. A longer limit would make the case rarer.
  A run that [cannot take over](HG24-promotion-starves-beside-earlier-follower.md) has no such 10 s, and a follower of release 0.4 ignores the fence.
- **Tests.** `follower_expires_no_base_of_a_promotion_through_a_txid_after_the_fence` and `follower_expires_no_base_while_the_source_is_fenced_for_its_copy`.
  `test_paused_promotion_through_a_txid_keeps_its_base` in `tests/known_issues` is an expected failure.
