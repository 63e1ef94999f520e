# R2E3: a segment that is uploaded late keeps deleted values

Status: fixed

- **Found by** an independent model test of the first fix of [S6](S6-deleted-values-stay-in-bucket.md).
- **Symptom.** A delayed PUT created an expired segment again, and nothing deleted it.
- **Cause.** The sequencer deleted each segment once.
- **Fix.** It lists the log below its deleted part periodically. S6 has the cost, and the limit in a versioned bucket.
- **Test.** `segment_whose_upload_takes_effect_after_its_deletion_is_deleted_again` in `crates/logkv-sequencer/tests/log/bulk_deletions.rs`.
