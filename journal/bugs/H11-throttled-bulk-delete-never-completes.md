# H11: expired segments are never all deleted under a rate limit

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** If the bucket counts each key of `DeleteObjects` toward its rate limit, as users of S3 report, no deletion pass completes. On a small MinIO, one pass stalls writes and causes failovers.
- **Cause.** `logkv-storage/src/client.rs` sends 100 batches at once, and a failed pass records no progress.
- **Test.** `test_expired_segments_are_deleted_under_rate_limit` in `tests/known_issues/test_erasure.py`, an expected failure. It shows the rate limit.
