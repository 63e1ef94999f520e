# H15: a partial upload to MinIO blocks the failover

Status: given up

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** If the sequencer is paused or cut off in the middle of a segment's upload, no write or latest read succeeds for 30 s, although the standby and the bucket run.
- **Cause.** MinIO locks the name of a conditional PUT before it reads the body, and the successor must seal exactly that slot (`logkv-sequencer/src/leadership/takeover.rs`).
- **Why the successor cannot work around it.** On MinIO of 2025-01-20, a conditional PUT, an unconditional PUT and a GET of that name all wait. Only a listing answers. The paused upload may still
  complete, and its sequencer and every reader of the bucket would then count it as durable. Ending the epoch without that slot would need a probe for a successor after each upload and each such read.
- **Attempt.** Segments were uploaded under another name and copied conditionally (`copy_if_not_exists` of `object_store`, four requests in sequence). MinIO refused every copied part for lacking
  the checksum of its upload, with CRC64NVME and with SHA-256, so no store started. Without a checksum, the bucket would acknowledge a segment that was damaged in transit.
- **A direct multipart upload** was tried with plain requests, and not built. It avoids the wait: a seal beside a stalled part took 24 ms, and the late completion got 412. But the part of the upload that was not completed
  stayed on MinIO's disk, outside the listing of objects, so deleted values would outlive the retention. It also takes three requests in sequence for each commit: 41 ms instead of 12 ms
  (medians of 40, on a loaded machine). `object_store` has no conditional completion for it, and `logkv bucket` has no multipart uploads.
- **The 30 s are MinIO's idle timeout.** With `MINIO_IDLE_TIMEOUT=10s`, the test's first write succeeded after 10.3 s, with `3s` after 3.3 and 3.4 s, and with the default after 32.5 s. Its effect on slow uploads and
  idle connections was not measured. This is the operator's setting, and no fix. Sending the head and the body in one write would cover a pause with a small segment, but no link that fails between two packets, so it was not built.
- **What remains.** The delay. No write is lost, and no answer is wrong.
- **Test.** `test_partial_upload_to_minio_does_not_block_failover` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure.
