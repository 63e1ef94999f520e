# H15: a partial upload to MinIO blocks the failover

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** If the sequencer is paused or cut off in the middle of a segment's upload, no write or latest read succeeds for 30 s, although the standby and the bucket run.
- **Cause.** MinIO locks the name of a conditional PUT before it reads the body, and the successor must seal exactly that slot (`logkv-log/src/sequencer/leadership/takeover.rs`).
- **Options, none built.** A successor cannot end the epoch without that slot: the paused upload may still complete, and its sequencer and every reader of the bucket would then count it as durable.
  Uploading the body under another name and then copying it conditionally would hold no lock during the transfer, but adds a second write to every commit. No write is lost, and no answer is wrong.
- **Test.** `test_partial_upload_to_minio_does_not_block_failover` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure.
