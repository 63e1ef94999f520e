# S7: a deleted tenant's values stay in a disk cache

Status: fixed

- **Found by** an independent model test of release 0.2 on the running programs.
- **Symptom.** After one read of the past, the values stay in `0.data` past the bound of docs/tenants.md. Whole layers stay too if the node restarts now and then.
- **Cause.** A replica discarded only the whole files of its last 8 closed windows. The rest waited for an idle timeout, which ignored blocks and began again at each start.
- **Fix.** Before each overwrite of its free space, a node lists the directories of the cached objects that are not a replica's current state, and discards the copies and
  blocks of those that the bucket lacks (`logkv-storage/src/cache/deletions.rs`). The catalog now names the objects that are cached only in blocks.
- **Rejected.** Storing the idle time in the catalog: a read of the past would still extend the stay by a retention. One HEAD for each object: thousands of requests a pass.
- **Cost.** Each node lists those directories every 1% of the retention (at least 10 s), and 10 s after its start. The first start after the upgrade discards the blocks of closed windows.
- **Test.** `deleted_objects_leave_the_disk_whether_whole_or_in_blocks_and_after_a_restart` in `crates/logkv-storage/tests/storage/cache.rs`.
