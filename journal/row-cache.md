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

## Admission by frequency and size

This policy was replaced ([row-admission.md](row-admission.md)).

With 10 million keys on three nodes of 512 MiB, the disk could not make the reads that the rows missed ([disk-cache.md](disk-cache.md)). Hit ratios need no
quiet machine, so the policies were compared in a model of the table: one node's third of the tenants, the peak mix's skew and value sizes, 10 million gets and no writes.
The figures are percent of the second 5 million gets, and in parentheses of the second million, which is about the second 20 s at multiple 0.25. They are not from a cluster.

| Policy, each with the previous changes | 154 MiB, as on that node | 256 MiB | 320 MiB |
|---|---|---|---|
| CLOCK with one bit | 44.5 (44.9) | 51.9 (52.7) | 55.3 (56.0) |
| A counter up to 15 | 46.6 (46.7) | 54.1 (53.8) | 57.5 (56.6) |
| Admission at the second miss | 49.7 (50.1) | 56.5 (55.4) | 59.7 (57.3) |
| A row pays for its size at each pass | 55.0 (52.0) | 61.5 (55.7) | 64.4 (57.4) |
| **Admission once the misses pay for one pass, with 4 credits per read** | 57.0 (51.4) | 63.4 (54.9) | 66.2 (56.8) |
| The same with 2 credits | 57.8 (49.1) | 63.9 (53.2) | 66.1 (55.4) |
| Ideal, by frequency | 55.5 | 62.1 | 65.1 |
| Ideal, by frequency per byte | 60.5 | 67.3 | 70.3 |

That is 23% fewer misses in the same memory. A frequency sketch, as in TinyLFU, would cost each hit a second cache line. It was not needed: with
values of 1 KiB, most of a set's ways are free, and their tags can remember misses. With the counters, a cache line holds five ways instead of the model's six, which lowers 57.0 to 56.9.
Rows below about 256 bytes fill every way first, so they are always admitted, and replace the row with the fewest credits.
The model breaks ties by the key's hash, so two keys can replace each other forever: a test lost a sixth of its frequent keys that way. The table takes its ways in turn.

On a cluster at a tenth of one such node (333,000 keys, 51 MiB, 4,600 gets/s and 1,000 writes/s on a real disk), the disk reads per get in seconds 35 to 55 fell
from 0.57 to 0.49, and a scan of 20 rows added about 4 in both versions. That is one run each, side by side, with six ways. At full size and multiple 0.25 it extrapolates to
85,000 reads/s instead of 96,000, on a disk that makes 115,000 when nothing is written.

The expected 73% was a wrong guess. It is for a cache of 14% of the keys, but rows get 30% of a node's memory, and each takes 1,280 bytes for a value of 1,024.
Giving them the objects' memory was rejected by an estimate: key files take about 40 bytes per version, and a get whose block is not in memory reads the disk twice.
