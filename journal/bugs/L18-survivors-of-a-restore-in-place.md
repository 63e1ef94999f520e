# L18: processes that survive a restore in place

Status: fixed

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

**Writes in flight.** The promise is that no *later* write is acknowledged. A check starts no earlier than its upload, so every acknowledged write was submitted before the replacement, and is lost with the
other writes that followed the backup. Its acknowledgement can still arrive afterwards. No order of requests prevents that, since the bucket can be replaced while the response is on its way.

**Cost.** While writes are sparse, a segment takes an estimated 15 HEADs instead of 5. The log's latency tests hold their limits.

**Test.** `write_whose_upload_outlasts_a_replacement_is_not_acknowledged` in the same file.
