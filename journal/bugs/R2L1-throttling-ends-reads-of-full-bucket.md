# R2L1: seconds of throttled uploads ended a full bucket's latest reads

Status: fixed

- **Found by** an independent model test of the fixes of [H8](H8-full-bucket-stays-full.md), one of which caused it.
- **Symptom.** In a full bucket whose deletions free nothing, 4 s of `SlowDown` ended the epoch. No claim fitted, so latest reads stopped.
- **Cause.** One failure of another kind ended the state of being full. The pending segment had been stalled since the bucket filled, so the epoch ended at once.
- **Fix.** That takes 30 s of consecutive failures.
- **Limit.** After those, the sequencer ended its epoch, until the fix of [N3C5](N3C5-outage-of-full-bucket-ends-latest-reads.md).
- **Cost.** A sequencer that loses a full bucket is replaced 30 s later.
- **Test.** `full_bucket_serves_latest_reads_after_seconds_of_throttled_uploads` in `crates/logkv-sequencer/tests/log/full_bucket.rs`.
