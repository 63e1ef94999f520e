# SE6: a partial cache copy kept a deleted object's bytes

Status: fixed

- **Found by** reading the fix of [SE6](SE6-cache-block-keeps-deleted-bytes.md). A test of the cache confirmed it.
- **Symptom.** After an object's deletion and the erasure, the cache file still held its bytes, in the space of another object whose download had failed.
- **Cause.** A partial copy takes its whole space at once, and the erasure overwrote only free space.
- **Fix.** The erasure also overwrites the gaps of each partial copy, once. The writes of pieces share a lock that it takes for 1 MiB at a time, so it overwrites none. After a failed or stalled write of zeros, the copy is discarded.
- **Rejected.** Zeroing the space at its allocation would double the writes of every load.
- **Cost.** The copies that are incomplete during an erasure have their gaps written twice.
- **Test.** `partial_copy_keeps_no_deleted_bytes_in_its_gaps` in `crates/logkv-storage/tests/storage/cache.rs`, which failed without the fix.
