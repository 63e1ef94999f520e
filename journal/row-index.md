# The row index: a design

This is a proposal, and its gains are estimates.

## Problem

Scans, the gets that miss the row cache, and the tail's indexes take about a quarter of the nodes' CPU time in memory ([cpu-by-purpose.md](cpu-by-purpose.md)). No function has 2%.
A scan opens a cursor on each run and copies keys from the tail, whatever is cached. A miss is a boxed future with about ten turns.
A written key enters a hash table, a B-tree and a deque, and leaves all three 5 s later.

## The prototype

One thread in Rust, with real locks and reference counts but no contention: 1.7 million rows of 1 KiB in 13,333 tenants with the mix's skews, sets of 12 ways, a previous version for each row,
and leaves of 24 keys. It has no eviction, no new keys and no sockets. CPU time in ns, in three alternating runs on a host with a load average of 60:

| A leaf holds | Get | Overwrite | Scan of 20 rows | Request of the mix |
|---|---|---|---|---|
| Pointers to the rows | 127, 144, 125 | 1,267, 1,446, 870 | 2,623, 2,962, 2,638 | 386, 439, 316 |
| **The rows' hashes** | 182, 124, 121 | 1,211, 519, 868 | 4,740, 3,337, 3,177 | 473, 273, 326 |

A scan costs logkv about 60,000 ns. The two layouts are equal within the noise, so simplicity decides: with hashes, neither an overwrite nor an eviction touches a leaf.

## Structure

| Part | Content |
|---|---|
| Rows | Today's `RowCache`, with its sets, scores and ghosts. A key may have several rows with disjoint txid ranges, as `insert_past_version` allows today |
| Leaves | For one tenant and key range: **every** key that has a value at any txid from `from_txid` on, with its row hash, and its newest txid and value length. Up to 32 keys, whose first bytes are in an array of their own |
| Directory | For each tenant, in its partition: the leaves in key order. A gap between two leaves is not cached |

A get uses only the rows. A scan at `T >= from_txid` takes its keys from the leaves, and then is a batch of gets: it prefetches the sets, then the rows, and encodes each row into the response.
A key without a row at T is read as a miss. If more than a few lack one, or the scan leaves the cached range, it merges the runs as today. A leaf also proves a key absent, which saves the filters.

A merge at or above the watermark creates leaves for the range that it has crossed, as `record_dead_range` does for deletes. A dead range is then a leaf without keys.
Leaves have their own share in `divide_memory`, and are evicted by CLOCK. So it stays a cache, and a leaf costs about 80 bytes a key.

## Concurrency

- The feed is the only writer of versions. Leaves are under the partition's existing `RwLock`, and rows under their sets' locks. The order is partition, then set, as in `cache_version`.
- **Invariant: a leaf has each key of its range that an appended transaction has put.** The feed inserts the key at the append, before the commit. An extra key is harmless, since its rows decide. So a discard
  changes no leaf. A deleted key leaves at a trim, which raises `from_txid` to its delete.
- A scan that creates a leaf holds the write lock, checks that the watermark is still at or below its snapshot, and adds the tail's later puts in the range. `record_dead_range` has exactly that protocol.
- A put whose key has a row with a value is an overwrite, and skips the leaves unless they keep lengths. Only the others search the directory.
- A scan copies its hashes and keys under the read lock, and reads the rows after releasing it.

## Steps

Each can be merged by itself. The gains are µs for a request in memory, of today's 14.5.

| | Step | Files in `logkv-index/src` | Gain |
|---|---|---|---|
| 1 | Leaves, created by scans and maintained by the feed. A forward scan without a delimiter uses them | New `memory/leaves/`; `read/scan.rs`, `shard/row_maintenance.rs`, `memory/budget.rs` | 0.8 |
| 2 | A cached scan runs in the batch's loop beside `get_cached`, without a future, `Entry` values or a copy of its request | `logkv-compute/src/pipeline/executor.rs`, `read/cursor.rs`, the protocol's `ResponseFrame` | 0.4 |
| 3 | Leaves replace dead ranges, and serve both directions and delimiters | Deletes `shard/dead_ranges.rs` and `find_live_span` | |
| 4 | The append inserts the new row beside the old one, which stays until the trim or longer if it is read. Past rows join the same table | Deletes `renew_rows` and `memory/past_rows.rs` | 0.4 |
| 5 | A write with a row and a leaf is not indexed in the tail. Its rows and leaf are pinned until the trim | `shard/tail/indexing.rs`, `shard/partitions.rs` | 0.5 |
| 6 | With the state in memory, a compaction's output fills the leaves and rows that fit, so first reads do not miss | `indexer/compaction.rs`, `shard/loader.rs` | 0.6 |

That is 2.7 µs. **It does not reach 8 µs.** Sockets, wakeups, barriers and unattributed work on the threads are over 40% of the profile.

## Hazards

- **Step 5 is the hard one.** `find_versions_around` is the source of every row's `next_txid`, and history needs each tenant's transactions in txid order. An unindexed write is invisible to both.
  Pinning must also stay within the memory. Do it last, and only if the profile still shows the tail. The deques could be built by the first replay, as partitions are by the first read.
- A key with thousands of writes a second would fill its set in step 4. Keep at most the newest committed row and the uncommitted ones' last, and let the tail answer the rest.
- A scan of 20 rows finds all of them only if scans may insert rows, which they do not today. With the state on disk, those rows compete with the gets' rows, and the disk limits the multiple. Admit a leaf's rows at
  its second scan, and compare the disk reads for a request before and after. In memory, rows have a quarter of `--memory-size` and duplicate the objects, so that division needs a new look.
- Lengths in the leaves give a tenant's live size only if all of it is cached. Compactions already give the [sizes](size-measurement.md), so leave the lengths out at first.
- `reads_equal_a_replay_of_the_log` is the test for all steps. It needs leaves of two or three keys and a capacity that evicts them, or it will not reach their boundaries.

## What exists

- `PrefetchTable` in `logkv-runtime`, which the tail uses for its keys and tenants. The directory can be a field of the tenant's entry, once that entry outlives the tenant's last write.
- A weaker step 4 was built and removed: replacing the one row of a key at its commit [gained nothing](cpu-by-purpose.md#changes). Step 4 must work at the append, over the whole slice, where the value is in the
  processor's cache and `end_rows` has already loaded the row, and without a lookup in the tail.
