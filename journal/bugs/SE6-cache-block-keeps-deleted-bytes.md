# SE6: a node's disk keeps a deleted tenant's values

Status: open

- **Found by** an independent model test of erasure with the state on disk.
- **Symptom.** Without any fault, a running node's data file has a deleted tenant's values after the documented bound. It takes a state that exceeds `--cache-size`, and reads of other tenants that evict the tenant's blocks before its deletion.
- **Cause.** From reading: `store_blocks` allocates 16 KiB for each block, but an object's last block is shorter, and only its pages are written. `erase_free_bytes` overwrites only unallocated space, so the rest of the slot keeps the evicted block's bytes.
- **Test.** `test_cached_blocks_keep_no_values_of_deleted_tenant` in `tests/known_issues`, an expected failure.
