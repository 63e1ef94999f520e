# R2I5: writes are acknowledged over a gap after a restore in place

Status: fixed

- **Found by** an independent review of the fix of [L18](L18-survivors-of-a-restore-in-place.md), on the running programs.
- **Symptom.** A copy ended at the committed segment D. While the upload of D+1 took 3 s, a restore in place removed D+2. Every later write was acknowledged, and after a restart the log had a gap.
- **Cause.** The checks covered only the last committed segment, which the copy had. D+2 committed on the check of its own upload, and the head then moved past it.
- **Fix.** Each check also covers the durable segment with the highest slot. Its loss ends the term. The next epoch continues the copy's log, which lacks no committed segment, and the nodes send their writes again.
  So later writes are still acknowledged in this case, as after any restore that removes no committed segment, and they survive a restart. L18 lists the gaps that these checks still miss.
- **Cost.** A check takes a second HEAD while uploads have finished out of order.
- **Test.** `segment_that_a_replacement_removes_before_its_commit_leaves_no_gap` in `crates/logkv-sequencer/tests/log/bucket_mistakes.rs`.
