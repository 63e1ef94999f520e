# The layout of the current state

Status: designed and modelled. The figures of the candidates are from a model, not from a cluster.

## Problem

History and the current state share one layout, which suits history. A value above 64 bytes stays in txid order until the deltas
are three times the image. With 10.7 GB of live data, 1.5 GiB of memory and one disk of about 100,000 reads/s, release 0.3 holds a
fifth of the peak mix:

| Cost | Release 0.3 | Limit | Cause |
|---|---|---|---|
| Disk reads for a get of the mix | 0.58 | 0.3 | Rows get 15 to 30% of the memory, because key files need the rest |
| For a uniform get | 1.6-1.8 | 1.1 | The key's block and the value are separate reads |
| For a scan of 20 rows, after overwriting half as many keys as exist | 9 | 4 | One read for each overwritten row |
| Disk space for a live byte | Up to 4 | 1.6 | Replicas pin superseded versions |
| Bytes written for a log byte | 1.5-4.9 | 5 | |

Multiple 0.4 has 221,000 gets, 12,000 as-of gets and 7,200 scans a second. At 0.3, 0.7 and 2.5 reads each, that is 93,000 reads/s. So
every limit must be met with a margin, and compaction must leave the disk alone.

## Model

`python tools/model_state_layout.py` writes to one shard of 320,000 keys, with the peak mix's skew or uniformly. A *share* is a number
of writes divided by the number of keys. A flush has a share of 0.024 in the benchmark, and 0.0006 with 2 billion keys at the peak.
The model counts rows, spreads the rewrites of 32 key ranges evenly, and lets scans use an ideal row cache. Each cell has the rows
written for a write, the rows stored for a live row, and a scan's reads.

| Layout | Skewed, benchmark | Uniform, benchmark | Uniform, 2 billion keys |
|---|---|---|---|
| Images at a share of 3, as in 0.3 | 1.3, 2.6, 7.0 | 1.3, 2.5, 13.4 | 1.3, 2.5, 13.3 |
| A new base at 0.25 | 5.0, 1.1, 1.7 | 5.0, 1.1, 2.9 | 5.0, 1.1, 3.1 |
| A new base at 0.5 | 3.0, 1.3, 2.3 | 3.0, 1.3, 4.7 | 3.0, 1.3, 4.8 |
| A sorted run at each 0.125, a base at 0.5 | 3.5, 1.2, 2.8 | 3.7, 1.2, 3.4 | 3.7, 1.3, 3.6 |
| **A sorted run at each 0.25, a base at 0.75** | 2.7, 1.3, 2.7 | 2.9, 1.3, 3.9 | 2.9, 1.4, 4.1 |
| A sorted run at each 0.25, a base at 1 | 2.4, 1.3, 3.2 | 2.7, 1.5, 4.4 | 2.7, 1.5, 4.5 |
| A tiered LSM tree: sorted flushes, a base at 0.5 | 3.9, 1.2, 3.9 | 4.5, 1.2, 3.9 | 6.8, 1.2, 8.0 |

- **An ordinary LSM tree passes the benchmark and fails at full size.** Its flushes are 40 times smaller there, which adds two or three
  levels. That also rules out an embedded engine, unless its memtables take the memory of the rows.
- **Young values should stay in txid order.** The deltas already merge their keys without their values, so the costs do not depend on the flush size.
- A sorted run at a share of about 0.2, and a base at every third, meets every limit in the model.
- The model is optimistic about space. If all shards reach their base together, as after a load, the excess is twice as large, and a
  rewrite holds its inputs and its output at once. So a node rewrites one shard at a time, and the first base of each shard comes at its own phase.
- On the benchmark's disk, one more written byte for each log byte costs about as much as one more read for each scan (estimated from
  reads beside writes). Even 2.7 is 290 MB/s for two replicas at multiple 0.4, so the write bandwidth may be the first limit.

## Design

A *state run* has the newest version of each key that changed in a txid range, in key order, with values inline. The *base* is the state run from
txid 0, without deletes. The current state is the base, at most two later state runs, the deltas after them, and the tail. That is a window
like any other, so gets and scans keep their code. Replicas pin only this window. The image and the older deltas become history, which is cached on demand.

| Part | Decision | Reason |
|---|---|---|
| Blocks | About 4 KiB, with prefix-compressed keys and their own checksum, seeded by the file and offset | One read for a get. Reads of 4 and 8 KiB cost about the same. A checksum in the index would double the index |
| Block index | Shortest separators, front-coded, and lengths | About 2.5 bytes for each row of 1 KiB (estimated), instead of 40 for a key file |
| Filters | None for the base | A get that reaches it needs its block anyway, and the row cache holds absent keys |
| Large values | In key order beside the blocks, or in a block of their own | A neighbor's get or a listing of keys must not read 1 MiB |
| Small values | Shares count the deltas' pinned bytes, and sources whose values are all inline are not pinned | A delta of 16-byte values is 2.4 times its live bytes |
| Deletes | A delete counts as the mean row that it removes | A queue's tombstones then cause a base, which drops them. With each block's live count and lowest txid, this should replace the dead ranges |
| Reads of the last minutes | A state run's version answers if its txid is at or below the snapshot, and the run ends at or above it. Otherwise history does | Only keys that were overwritten since need the replaced deltas, which stay in the free part of the cache |
| Building | Gather a run's values in large batches, sorted by their location | One random read for each value would take a fifth of the disk |
| Images | Built from the state window | It is on the disk, whereas the older deltas are not |
| Splits | Both halves share the parent's runs until their next base | As today |

Two candidates share all of that, and differ in who builds a run:

| | In the bucket | Local |
|---|---|---|
| Builder | The indexer, which names the runs in its manifest | Each replica, into its own cache |
| A new replica downloads | About 1.3 times the live data, in any order of key ranges | The image and all deltas, up to 4 times, and then rewrites them |
| Bucket writes for a log byte | About 6.7 instead of 4.6, of 8 allowed | Unchanged |
| Disk reads and CPU of compaction | Once | On each replica |

Loading speed decides node replacement, so the bucket is expected to win. Both are to be measured.

## Memory

One budget replaces the fixed shares. Block indexes, filters and the young deltas' keys come first, since each saves a read for a few bytes; they
take about a tenth of the benchmark's memory (estimated). If the pinned files fit in the rest, they stay in memory as today. Otherwise rows get
it all. Scans take overwritten rows from the row cache, which the model assumes.

## The read path

1. The first pass over a batch returns the extents that it lacks, instead of being repeated in one task for each read.
2. The batch is admitted once, by the cost of all its extents, in one queue that is fair between tenants. A scan is admitted whole, and
   a refused read is not retried on the same node.
3. The request thread submits the extents to its own ring with pooled buffers, and resumes the batch once. Without io_uring, a pool of threads takes whole batches.
4. Each device's depth follows its latency: 3 queues of 16 gave 89% of the rate of 3 of 128, at a p99 of 1.0 instead of 6.7 ms.
5. Compactions and downloads use pieces of at most 128 KiB from the same budget, after the waiting reads, but with a share that keeps them from starving.

## Order of work

Measurement comes first: disk counters, an aged state and the peer. The file format and its cursor, the planner and the manifest, the memory budget,
the ring and the devices, and admission are then independent of each other. Reads of the past follow the manifest.
