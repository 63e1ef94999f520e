# DL18: writes were acknowledged after the log had lost a seal or their segment

Status: fixed

- **Found by** an independent model test of the fix of [DL6](DL6-writes-acknowledged-beyond-gap.md). It deleted the last 0.15 to 0.3 s of `log/` during a handoff, while 20% of the PUTs took 700 ms.
- **Symptom.** In 5 of about 50 trials, writes were acknowledged after the deletion and lost.
- **Cause.** Two, both reproduced in virtual time.
  1. Only the seal kept a predecessor from committing. If the bucket lost it, the upload succeeded beyond the end that the successor had recorded. The probes did not gate a commit, and during a handoff they ignored the claim.
     This also lost writes that started after the deletion.
  2. A segment was checked when its own upload ended, and could then wait for a slow earlier one without another check. This lost only writes that were in flight at the deletion, but acknowledged them up to 700 ms later.
- **Fix.** A segment commits only after a probe that started no earlier than its upload has found no successor's claim (`leadership/seal_checks.rs`). Every seal follows a claim, so none was lost before the write started.
  In a planned handoff the claim exists. There the lease suffices once the standby has reported its claim, and that standby now seals nothing during the lease, even if it loses the connection.
  After an upload of over 300 ms, the probe and a check of the whole durable log must have started in its last 150 ms.
- **Cost.** Up to one GET for each upload, two at a time. The p50 and p99 of commits stayed within 3 ms in virtual time. No write commits while the probes fail, which ended the epoch after 2 s before too.
  If the holder dies during a handoff, the recovery starts after the lease of 578 ms instead of beside it.
- **Wrong guess.** The deleted seal was the suspect, but the independent test's recipe in virtual time showed no lost write that had started after the deletion, in 1,500 seeds. The seal needs slow probes, a cut connection or an upload in flight.
  In 19 of those seeds a successor continued although a write was acknowledged over 50 ms after the deletion and lost. With the checks after a slow upload it was one. No check can close the time between itself and the acknowledgement.
- **Failed attempt.** The age of 150 ms for every upload raised the p99 of sparse writes from 202 to 257 ms.
- **Not covered.** The handoff's rule assumes that the successor is of this release, and that no third sequencer replaces it and loses a seal within the predecessor's lease. The one trial whose store refused to recover was not reproduced.
- **Tests.** `crates/logkv-sequencer/tests/log/log_checks/lost_seals.rs`, and `segment_that_is_lost_while_it_waits_for_a_slow_upload_is_not_acknowledged`. All four lose a write without the fix.
