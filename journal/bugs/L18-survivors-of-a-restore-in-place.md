# L18: processes that survive a restore in place

Status: fixed

The first attempt to close the last 300 ms under load failed. [DL6](DL6-writes-acknowledged-beyond-gap.md) closed them with the listing that the review below names.

**Found by** an independent test of the operator's tools.

## A claim beyond a gap: fixed

**Symptom.** A paused standby claimed epoch 4 on a restored store whose holder had epoch 2. A new sequencer took epoch 5, and the holder's nodes served stale latest reads without end.

**Cause.** A holder probes only the claim after its own, which relies on dense claims.

**Fix.** A successor requires the claim of every epoch between the log's end and its own. It creates a missing one, which ends that holder's lease, and claims again so that it waits for that lease.
A check before the survivor's claim was rejected, since a pause can follow any check.

**Test.** `holder_is_deposed_before_a_sequencer_serves_an_epoch_beyond_a_gap` in `crates/logkv-sequencer/tests/log/bucket_mistakes.rs`.

## An upload that overlaps the restore: fixed

**Symptom.** A write whose upload took 400 ms was acknowledged about 300 ms after the replacement, and lost.

**Cause.** The one check of the log's end started with the upload, however long that took.

**Fix.** Checks repeat every 10 ms during an upload, which counts as durable only with one that started at most 100 ms before its end.

**Writes in flight.** The promise is that no *later* write is acknowledged. The acknowledgement of an earlier one can still arrive after the replacement, and no order of requests prevents that,
since the bucket can be replaced while the response is on its way.

**Cost.** While writes are sparse, a segment takes an estimated 15 HEADs instead of 5. The log's latency tests hold their limits.

**Test.** `write_whose_upload_outlasts_a_replacement_is_not_acknowledged` in the same file.

## A gap below the checked segments: fixed, except for 300 ms under load

**Symptom.** Later writes were acknowledged after a gap, if the root had the last committed and the last durable segment but lacked an earlier one. That follows a copy during a slow upload,
an upload that lands just after the replacement, or a late response ([N3O1](N3O1-late-put-response-hides-replacement.md)).

**Cause.** The checks took the highest slot for the one that had landed last. After a 404 they also checked the current head instead of the missing one.

**Fix.** A segment stays in the checks until it is found after a later upload has started and ended, since a copy with that one has both. A segment commits only once the earlier ones among these were found after its upload started.
A successor checks the segments that overlapped its last known one while it waits for the lease, and a predecessor does so before it resigns.
A first version made the successor's check a step of the recovery, which raised the median failover after a pause from about 1.2 to 1.4 s. To keep that median within its limit,
the check for a successor's claim now runs beside the reading of the clocks.

**The failed attempt.** Under load about 25 segments overlap. With the exact rule (`MAX_ROTATION_LAG` of zero), each commit waits for the slowest of their checks. On virtual time with a write every 5 ms, p50 and p99 rose
from 181 and 207 ms to 253 and 327 ms, against a limit of 225 ms, and planned handoffs exceeded their 500 ms. So while more than four uploads overlap, a segment may have been found up to 300 ms before an upload's start,
and the latencies are unchanged. A write that starts within that time after a replacement can be acknowledged, if the copy has the last committed segment and the failing check is slower than the upload.

**Cost.** Under load, a check took four HEADs instead of one or two. [log-checks.md](../log-checks.md) has the current schedule and limits.

**Tests.** `copy_that_lacks_only_an_earlier_segment_is_not_extended` in the same file. An expected failure showed what remained, until DL6.

## Review by a model that did not write the argument

The argument is one of cost, and holds. It concerns objects that something else removes, which the assumptions exclude.

It missed one option. A single listing from the oldest unconfirmed segment covers all 25, so it is exact without waiting for the slowest of 25 HEADs. On S3 a LIST has the price of a PUT, so that
equals a second upload for each commit. It was not built. No check saves a write in flight, and those of the 300 ms are lost in the same way as all others since the copy.

The guarantees promised "no later write", and named the 300 ms in release 0.4.
