# HG12: `logkv up` keeps the cache size that it computed on a full disk

Status: open

- **Found by** reading the [fix](HG12-faulty-cache-disks.md) for a node that starts on a full disk.
- **Symptom.** `logkv up` started one node on a full file system of 512 MiB, which was then emptied. A minute after writes of 64 MiB, the node had cached 13 MiB. After a start on the empty file system, it cached over 48 MiB within seconds.
- **Cause.** `add_compute_nodes` divides the default capacity, at least 16 MiB, among the nodes once, and passes it as `--cache-size`. A node measures its free space again only without that option. A restart of `logkv up` ends it.
- **No fix was tried.** Omitting the option would give each node half of the shared free space, so a node would need to be told its share.
- **Test.** `test_cache_grows_after_start_on_full_disk` in `tests/known_issues`.
