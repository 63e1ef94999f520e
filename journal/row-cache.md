# The cost of a cached read

## Problem

At four times the peak mix, the whole server may spend 4 µs per latest get. The index alone took 5 to 6.5 µs. A profile showed no
computation to remove, only dependent cache misses: a filter per run, a binary search of the block index, one of the block, and a `pread`.

## Measurements

`measure_index peak` runs one of 16 shards on one thread. The machine was shared (load average 27 to 99 on 32 cores), and all figures of one
run move together by up to 1.8 times, so the ranges are wide. Microseconds of CPU:

| Version | Runs | Latest get | As-of get | Scan of 20 rows | Append | Flush, trim and compaction per write |
|---|---|---|---|---|---|---|
| Blocks pinned in memory, a B-tree tail | 3 | 5.0-6.5 | 10.3-13.6 | 58-76 | 0.9-1.3 | 5.6-15.4 |
| A row cache, a hashed tail, no pins | 3 | 1.3-1.4 | 10.3-10.8 | 71-74 | 1.3-1.4 | 8.8-11.4 |
| A scan first copies a third of its limit from the tail | 3 | 1.0-1.7 | 6.7-12.0 | 41-77 | 0.8-1.7 | 8.5-16.8 |
| A block is preloaded before its search | 3 | 1.0-1.3 | 6.8-8.3 | 43-49 | 0.8-1.0 | 9.8-10.2 |

The last two rows change only scans and as-of gets. Dividing a scan's time by that of a latest get in the same run removes most of the noise:
51-56, then 43-45, then 39-43.

The row cache holds a key's newest version below the tail. Trimming the tail overwrites a row instead of removing it, because otherwise
each write would cost a later miss. That moves about 2 µs to every write (estimated from the profile), and saves over 4 µs on each of its 4.6 gets.

## What did not help

- Taking a scan's values from the row cache. Twenty lookups cost as much as twenty `pread` calls. An image's values now come from one read of
  the range, and only a delta's from the row cache; that change alone was within the noise.
- Pinning blocks. It saved a cache lookup per run, but the first blocks to be read kept the memory, and closed windows never released theirs.

## Not tried

Mapping the cache files would save the system call, but a
truncated file would then kill the process.

## A table that a batch can prefetch

On a cluster, the tail's lookup and the row's still took 1.14 cores at multiple 1: about 12 dependent misses of 340 ns each ([cpu-per-request.md](cpu-per-request.md)).

| Option | Notes |
|---|---|
| Tight loops over the libraries' lookups, so that the processor overlaps them | Not built. Each has a lock and unpredictable branches, and neither library exposes an address to prefetch |
| A side table of addresses, used only as hints | Not built. It covers only the last two misses |
| **A set-associative table whose rows carry the txids at which they are visible** | Chosen: 0.57 cores. A hit skips the tail and its lock |

Appending a version ends the key's row, at 0.07 cores. The first read after a write goes to the tail and replaces the row. Trimming renews ended rows, but
only for speed: the cache no longer depends on it for right answers. The costs are a table of our own, and CLOCK instead of the library's scan-resistant
eviction; scans and replays do not insert rows.
