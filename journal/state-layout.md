# The layout of the current state

Status: state runs in the bucket, and rows that borrow the objects' memory, are [built](#as-built). The local candidate is not. The sections before that one are the design.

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

## As built

| Part | Difference from the design | Reason |
|---|---|---|
| When | State runs start once the indexer's node pins twice its objects' memory, and continue while it pins more than that memory | In memory they save no disk read. The gap keeps a window that swells before its image from starting them |
| Blocks | The existing LZ4 blocks, with values up to 8 KiB inline. Larger values are in value files, as in an image | LZ4 removes shared prefixes, and the cursor, the merges and the builder stay shared. A get of a larger value takes two reads |
| Footer | Separators and block ends, about 20 bytes for a block (counted), and the highest txid of every 16 blocks. No lowest txid | Nothing would read it: a read uses only state runs that end at or below its snapshot |
| Filters | The base has one too | Without it, 1,000 gets of absent keys took 419 reads, where the test of the old layout allows 100. Conditional inserts are such gets. It costs 1.5 bytes for a row |
| Cached blocks | Only those with at least 16 entries | The others are mostly values, and would evict footers |
| Shares | An overlay at a sixth of the base, and a base at 0.45. A third overlay is merged with the other two | Skewed writes make small overlays, which do not justify a base |
| Deletes | Count only their bytes | Counting entries lets a queue of tiny keys beside 1 MiB values rewrite the base after every few MiB of log. So dead ranges stay, and a bulk delete frees its space only with the next base |
| Images | A base precedes each, and is its only input. Images and merges of history are not cached | The state runs then hold nothing that the open window lacks, so the bounds on erasure need no new rule, and a damaged run can simply be dropped |
| Reads of the last minutes | No merge crosses the end of a state run, so the earlier state runs and the deltas after them form a window too | Scans below the newest overlay then need no image |

### Measurements

`disk_operations.toml` with `--keys 500000 --multiple 0.25`, 9 MiB of memory and `--threads 1`, in the development build on a loaded machine; one run for each column. Reads are the
nodes' `logkv_cache_disk_reads_total` within each phase, and the skewed gets are those of their phase's second half. No read went to the bucket in any of these phases.

| Disk reads, and KiB, for one | Before | State runs | And rows borrow memory | The same, with caches of 384 instead of 768 MiB |
|---|---|---|---|---|
| Skewed get | 1.08, 7.5 | 0.58, 5.2 | 0.53, 4.8 | 0.54, 4.7 |
| Uniform get | 1.79, 12.4 | 0.96, 8.5 | 0.93, 8.3 | 0.94, 8.3 |
| Scan after the load | 2.28, 35 | 1.27, 40 | 2.00, 61 | 1.78, 52 |
| Scan after the overwrites | 8.32, 89 | 3.42, 70 | 3.58, 68 | 3.38, 66 |
| Uniform get after the overwrites | 1.70, 11.5 | 0.98, 8.4 | 0.96, 8.2 | 0.95, 8.2 |
| Disk bytes that a replica writes for a log byte | 1.35 | 2.66 | 2.82 | 3.15 |
| MB of index that the overwrites wrote to the bucket | 407 | 734 | 851 | 845 |

- The second column's base had no filter. Scans after the load probably vary with the overlays that the load happened to leave.
- The skewed gets are from caches that have seen 150,000 to 300,000 gets, so they say little about the limit of 0.3 at full size.
- The last column's caches are 2.25 times the live data. Smaller ones were not tried; only 79% of a cache can be pinned. A test bounds a new replica's download at 1.6 times the live data.

`state_on_disk.toml` with 500,000 keys at multiple 0.03 had no violation in two runs, but the machine's load average reached several hundred. Writes stalled for seconds in the first.
In the second, this layout and the old one ran side by side, and both failed most requests.

At full size, state runs gain nothing yet. One pair of runs of `state_on_disk.toml` at multiple 0.25 for 150 s, on a quiet 32-core machine, had no violation:

| | Successful gets | Successful scans | Get p99 | Nodes' cores |
|---|---|---|---|---|
| 70adfe1 | 90.7% | 73.8% | 3.7 s | 13.4 |
| 87c528f | 90.1% | 74.2% | 10.1 s | 14.7 |

The second read 806 MiB/s in 70,000 reads/s and wrote 285 MiB/s, which is 4.3 bytes for each log byte and replica. The model counted reads, and not their bytes.
One run of the peak at multiple 1.5 took 13.9 cores in the nodes, against 14.0 to 14.4 before state runs.

### Planted bugs

| Bug | The index's model test | The simulator's regular seeds |
|---|---|---|
| An overlay drops its deletes | Fails at seed 0 | Fail at 0 and 42 |
| A read of the recent past uses the newest state runs | Fails at seed 0 | Fail at 0 and 41 |

### Long scans from the bucket

A state run's keys arrive only with its values, so the next page cannot be planned before this one is downloaded. The test of cold scans, which requires 80 MB/s, fell
to 25. Prefetching the whole read-ahead window into the disk's blocks, up to a common key of all runs, reached 44. Such scans now read the image and the deltas as before.

### Open

- A run's values are gathered in batches of 8 MiB in key order. A tenant with more changes than that costs up to one disk read for each of them.
- Shards that were loaded together reach their bases together. A node builds one run at a time, but nothing spreads their phases.
- A scan just below a new base reads the old image from the bucket. Keeping the replaced runs for a minute would avoid that, at the cost of their space.
- Scans of state runs do not use the row caches, so a hot range costs its reads every time.
- The row table keeps its size when it borrows memory, so rows of a few hundred bytes cannot use all of it. The parts keep at least 30% of the index's memory.
- A backup copies the state runs, although they could be rebuilt.
- `measure_index`'s model of 90 days has no state runs.
