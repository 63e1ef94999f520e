# HG31: a `promote --through` that failed to fence ended the replication

Status: fixed

- **Found by** an independent model test of the fix of [HG2](HG2-follower-expires-base-of-through.md), on the running programs.
- **Symptom.** The terminal claim's PUT failed, and the source served on. The follower exited with 0, and its restart and `--incremental` demanded an empty root.
- **Cause.** To stop the expiry, the command appended the record `Promoting` before the fence, and no record returns from that status.
- **Fix.** That record follows the fence again. Before it, the command takes the copy over as another run would, so the follower stands by, and continues after 10 s without a record.
  No run expires a base while it sees that the source is fenced for its copy.
- **Rejected.** Returning from `Promoting` after a failure: a killed command cannot, and a concurrent run relies on only `Opened` following it.
- **Cost.** A listing of the source's claims for each pass of the expiry. One case of HG2 is open again.
- **Test.** `follower_continues_after_a_promotion_through_a_txid_has_failed_to_fence`.
