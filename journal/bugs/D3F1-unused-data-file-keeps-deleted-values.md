# D3F1: the data file of an earlier process keeps deleted values

Status: fixed

- **Found by** the search for the cause of an intermittent test ([Q9](Q9-intermittent-tests.md)).
- **Symptom.** A cache that opens while another process still holds `0.data` uses `1.data`, as a node does that starts while its predecessor drains. Nothing then erases `0.data`,
  and after the next restart nothing erases `1.data`. A running node's directory thus keeps a deleted tenant's values past the bound of docs/tenants.md, and takes twice `--cache-size`.
- **Cause.** The erasure of [S7](S7-deleted-values-stay-in-disk-cache.md) covered only the process's own file.
- **Fix.** Each erasure also truncates every data file of the directory whose lock is free (`logkv-storage/src/cache/disk/file.rs`).
- **Cost.** Of nodes that share one `--cache-dir`, one that is down during another's erasure starts with an empty cache.
- **Test.** `data_file_of_another_process_is_erased_once_that_has_exited` in `crates/logkv-storage/tests/storage/cache.rs`.
