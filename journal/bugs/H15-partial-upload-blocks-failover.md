# H15: a partial upload to MinIO blocks the failover

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** If the sequencer is paused or cut off in the middle of a segment's upload, no write or latest read succeeds for 30 s, although the standby and the bucket run.
- **Cause.** MinIO locks the name of a conditional PUT before it reads the body, and the successor must seal exactly that slot (`logkv-log/src/sequencer/leadership/takeover.rs`).
- **Test.** `test_partial_upload_to_minio_does_not_block_failover` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure.
