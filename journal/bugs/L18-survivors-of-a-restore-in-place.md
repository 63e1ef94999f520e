# L18: processes that survive a restore in place

Status: partly fixed

**Found by** an independent test of the operator's tools.

## A claim beyond a gap: fixed

**Symptom.** A paused standby claimed epoch 4 on a restored store whose holder had epoch 2. A new sequencer took epoch 5, and the holder's nodes served stale latest reads without end.

**Cause.** A holder probes only the claim after its own, which relies on dense claims.

**Fix.** A successor requires the claim of every epoch between the log's end and its own. It creates a missing one, which ends that holder's lease, and claims again so that it waits for that lease.
A check before the survivor's claim was rejected, since a pause can follow any check.

**Test.** `holder_is_deposed_before_a_sequencer_serves_an_epoch_beyond_a_gap` in `crates/logkv-log/tests/log/bucket_mistakes.rs`.

## An upload that overlaps the restore: fixed

**Symptom.** A write whose upload took 400 ms was acknowledged about 300 ms after the replacement, and lost.

**Cause.** The one check of the log's end started with the upload, however long that took.

**Fix.** Checks repeat every 10 ms during an upload, which counts as durable only with one that started at most 100 ms before its end.

**Writes in flight.** The promise is that no *later* write is acknowledged. The acknowledgement of an earlier one can still arrive after the replacement, and no order of requests prevents that,
since the bucket can be replaced while the response is on its way.

**Cost.** While writes are sparse, a segment takes an estimated 15 HEADs instead of 5. The log's latency tests hold their limits.

**Test.** `write_whose_upload_outlasts_a_replacement_is_not_acknowledged` in the same file.

## A gap below the checked segments: open

An earlier version of this file argued that no later write can be acknowledged, because its check starts after the replacement. But a check covers only the last committed segment and,
since [R2I5](R2I5-later-writes-acknowledged-after-replacement.md), the last durable one. It passes if the root has those and lacks an earlier one, and later writes then follow a gap. That happens in two cases:

- Another tool took the copy during a slow upload, and it has the last segment but not its predecessor.
- An upload lands just after the replacement, within 100 ms of a check that passed, and commits before the next check ends. This case was found by reading.

A fix must keep checking each segment until a later upload is known to have landed after it, and a successor must check the same segments. It was not attempted.

`test_no_write_is_acknowledged_after_restore_of_copy_with_gap` in `tests/known_issues` shows the first case, as an expected failure.
