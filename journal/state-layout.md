# The layout of the current state

Status: state runs in the bucket are [built](#as-built) and [revised](#second-round), and beat [reordering on demand](#the-other-candidate). Local state runs were not built. The sections before those are the design.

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

[What was built](disk-read-path.md) differs in some details.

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

## Second round

### What the disk does

`state_on_disk.toml` with 0.3 of its keys, tenants, memory and cache, at multiple 0.12, which has the proportions of 0.4. Each column is the last 130 s of one run on a shared
machine, divided by 0.3. `logkv_cache_disk_reads_total` and `logkv_cache_disk_read_bytes_total` have these causes; the first column used temporary counters, which include 8% of refused reads.

| | Before | After the first six changes below, and with more memory for rows |
|---|---|---|
| Requests, blocks of state runs | 109,000/s of 11.8 kB | 85,000/s of 8.0 kB |
| Requests, values in deltas | 14,000/s | 11,500/s |
| Requests, key files and large values | 2,000/s | 500/s |
| Building runs, reads of deltas | 2,600/s of 20 kB, and 8,300/s in the worst 5 s | 410/s of 128 kB, and 2,000/s |
| Building runs, reads of state runs | 51 MB/s | 117 MB/s |
| Merges | 3 MB/s | 3 MB/s |
| The replay, which takes what it gets | 120 MB/s | 230 MB/s |
| Writes | 310 MB/s: 160 of state runs, 136 of flushes, 11 of merges | 345 MB/s |
| Writes in the worst 5 s | 650 MB/s | 740 MB/s |

- **The guess that compaction takes the disk's reads was wrong.** Requests make 97% of them.
- **The writes did not fall.** The first run ended before most shards had reached a base. In the second, early bases had begun, and the load's backlog lasted into the run.
- Flushes were written 2.6 times for 2 replicas in the first run. The cause was not found.

fio, with 3 queues of 16 and one sample of 3 s each, made 124,000 reads/s of 4 KiB, 86,000 to 106,000 of 8 KiB, 84,000 of 16 KiB, 47,000 of 32 KiB and 30,000 of 64 KiB: about 7.5 µs and 0.3 µs for each kB.
Beside reads of 8 KiB, writes of 200 MB/s cost 6% of them and writes of 400 MB/s 25%. Sequential reads of 400 MB/s cost 8%.

### Changes

| Change | Reason | Its own gain |
|---|---|---|
| A block ends at a page boundary, and a row that crosses one has a block of its own | Padding every block would take a sixth of the space (estimated). Twice as many blocks cost 2 bytes of memory for a row | A uniform get reads 4.6 instead of 8.4 kB |
| The base's footer gives each run the key at which a page of rows ends | Overlays were read with a margin of two | With the smaller blocks, a scan reads 32 instead of 53 kB after the load, and 47 instead of 68 kB after the overwrites |
| Lengths instead of offsets in the footer, and 8 bits for a key in the base's filter | Memory for rows | 8 instead of 20 bytes for a block (counted), which pays for the smaller blocks |
| The deltas' values are read ahead, 64 MiB at a time | A base's batch held mostly the old base's rows | A sixth of the reads, as above |
| Each state run stores up to 1,024 keys, sampled by bytes, which the indexer looks up in later runs | Sizes do not tell deletes, overwrites and inserts apart. Counting a delete as the mean row fails for a queue beside large values | Deleting or shrinking half of the values frees their space within 20 s in a test |
| A node starts a base early if several would be due together | Shards that were loaded together stay in phase | Not shown. A node's bases follow each other, but those of three nodes on one disk still coincide |
| A file holds its own large values, and a replica swaps a state run file by file | A disk held the old and the new base | A single shard passes two bases without a miss in a cache of 1.8 times its values |
| Transactions are rewritten only once they are history | At 2 billion keys, both rewrites preceded the next overlay | 2 bytes less on each disk for a log byte (computed) |
| A backlog of new keys gets an overlay, overdue shards build at once, and an image takes its txid at its turn | After a load, each shard built a stale base and then another | Writes ended about 10 instead of 35 s after the load, in one run each |
| Large values get no overlays | A read for each costs little more than its transfer | 2.95 bytes written for a log byte with values of 32 KiB, against 3.1 to 3.2 with smaller ones |

Committing a base by key ranges was designed and dropped. It has half an overlay more on average and writes as much, and reads just below the newest overlay would always need the image.
Other shares were computed too. With the mix's skew, an overlay has 0.55 of its deltas' bytes, and every choice between 2.4 and 3.1 written bytes costs the disk about the same, because scans pay for what writes save.

`measure_index planner`, with 2 billion keys and uniform overwrites, has 3.97 disk bytes for a log byte, at most 1.54 pinned bytes for a live byte, and 6.98 bucket bytes for a log byte.
It has no early bases and no download time.

### The other candidate

The commit "Reorder scanned values on demand" builds no state runs. A scan that finds its values in several files copies them to the local cache in key order, and a table, whose memory was not charged, redirects later scans.
One binary ran both, once each: `disk_operations.toml` with 400,000 keys, multiple 0.2, 9 MiB of memory and caches of 480 MiB. Reads are those of requests in each phase's last seconds.

| | State runs | On demand |
|---|---|---|
| Reads for a skewed get | 0.42 | 0.80 |
| For a uniform get, before and after the overwrites | 0.83, 0.83 | 1.43, 1.48 |
| For a scan, before and after | 1.2, 2.4 | 1.8, 7.9 |
| Disk bytes written for a log byte | 3.12 | 1.15 |
| Bucket bytes written for a log byte | 4.16 | 2.08 |

The 2,000 scans covered at most a tenth of the keys, so a longer phase would favor the candidate. It cannot mend the gets, which need key files in memory, or the space of superseded versions. State runs stay.

### Open

- Builds take about 2.5 ns of processor time for a byte, at the lowest priority. On a machine without an idle core they ran at 10 MB/s, and a node needs 35 MB/s at multiple 0.4. The bound on space
  assumes that they keep up: nothing slows the writes if they do not. One such run, with caches of 1.6 times the live data, had 440 misses/s.
- A tenant with over about 1 GB of changes between two state runs costs one disk read for each of them.
- A scan just below a new base reads the old image from the bucket. Keeping the replaced runs would take the space of the deltas that gets of the recent past need.
- The shares apply to a whole shard. A small tenant that is overwritten beside a large idle one has scattered values until the shard's next overlay.
- A tenant of up to 8,192 keys is counted by reading its values, and its `last_txid` omits the deletes that a base has dropped.
- Only the indexer's own reads and jobs make it replace a damaged state run. Another replica reads that file's keys from the bucket until the next base.
