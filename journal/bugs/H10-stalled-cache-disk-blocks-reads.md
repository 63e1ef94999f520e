# H10: a stalled cache disk fails reads through healthy nodes

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** While one node's cache file completes no I/O, gets through the other nodes fail after 10 s, without end. `/readyz` and status report nothing.
- **Cause.** No disk operation has a timeout (`logkv-storage/src/cache/object.rs`).
- **Fix.** Each operation holds a token until the device has answered (`cache/disk/stall.rs`). While one has outlasted four checks, a second apart, the disk is stalled: its readers and
  writers are released, the node uses memory and the bucket, and the problem `cache_disk` is set. Writes run on threads of their own, because their callers hold the cache's locks.
- **Rejected.** A timeout on each read misses the stall if the readers are cancelled first, and their permits stay taken. It also takes a pause of the process for a stall.
- **Cost.** Reads wait for up to 4 s at the start of a stall. Each written piece of 256 KiB changes threads, and a node has four more. A disk that is stalled at the start still blocks the start.
- **Tests.** `stalled_reads_use_the_bucket_and_are_reported_until_they_end` and `stalled_writes_block_no_upload_and_the_disk_is_used_again_after_them`.
