# S7: a deleted tenant's values stay in a disk cache

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** After one read of the past, the values stay in `0.data` past the bound of docs/tenants.md. Whole layers stay too if the node restarts now and then.
- **Cause.** The sweep ignores blocks, and each start resets the idle time (`logkv-storage/src/cache/placement.rs`, `object.rs`).
- **Test.** `test_deleted_tenant_leaves_block_cache` in `tests/known_issues/test_erasure.py`, an expected failure.
