# Pacing compactions and writes by the state's lag

Status: built. Multiple 0.4 of `state_on_disk.toml` is **not shown**. At 0.25 the gets meet their limit, and at 0.32 in the median second.

## Problem

At multiple 0.25 the get p99 was 8 ms, and reads failed for most of the first minute ([state-on-disk-runs.md](state-on-disk-runs.md)). The background's share of the disk grew to a half
whenever its queue had lasted a few seconds, so every base took that share, however early it was. And when state runs were late, nothing slowed the writes.

## Design

The *lag* is the size of the deltas after the state runs, as a share of those runs. A node takes it from the runs that its replicas read, so it includes late downloads.

| Part | Decision | Alternative, and why it lost |
|---|---|---|
| Share of rewrites on a congested disk | A fifteenth up to a lag of 0.1, and a half from 0.3 | The age of their queue: a base of 30 GB is a queue for minutes without being late |
| Order in the background | Weighted by cost: flushes 32, compactions 8, replays 1 | Equal turns gave a replay a third of the idle capacity |
| Backpressure | The indexer commits the lower of its shard's and its node's lag. Writes are delayed from 0.6, and refused from 1 | The excess over the live data, which a bulk delete raises at once |
| Cold, failing or without a first base | Such a shard reports no lag | Slower writes would end none of these |
| Stores | An indexer's files take turns with the node's downloads, and a rewrite has at most 64 MiB of downloads in flight or unstored | |
| Builds | One base and one overlay at once, or two overdue runs | With one turn, overlays wait for a slow base. Each build buffers about 200 MB (counted) |
| Flushes | Large tails have intervals of 4 to 5 s, by shard | After an idle time all shards flushed together |
| Key files | Memory keeps only the blocks of the tenants that the replica is asked for | Cutting the files at the middle of the shard doubles their PUTs |
| The tenants' queue | In order of arrival until a read has waited 3 ms | By levels, a heavy tenant waits until the queue is empty |

## Measurements

`tools/measure_disk_path.py` ran the workload at full size for 190 s, with a step in the rates at second 120, built with thin LTO. There was one run for each commit, on different hosts, and no violation.
The changes were not measured apart, and the first run's steal explains an unknown part of the difference. The p99 is the median second's in each interval of 12 s, and then the worst second's.

| Commit, steal | Multiple, seconds | Failed gets | Get p99, ms | Requests' reads/s | Written MB/s | Lag | Rows, key files, heap, MiB |
|---|---|---|---|---|---|---|---|
| 77235974, 2.3 | 0.3, 71-119 | 65,000 | 12-92; 414 | 69,000-77,000 | 160-190 | 0.19-0.25 | 335-403, 58-79, 1,300 |
| | 0.4, 119-190 | A fifth | 145-170; 416 | 59,000-70,000 | 170-290 | 0.27-0.43 | 189-316, 27-104, 1,500 |
| 9e22c615, 0.36 | 0.25, 19-116 | 0 | 3.0-3.4; 9 | 57,000 from second 68 | 110-280 | 0.07-0.12 | 413-440, 19-31, 1,050 |
| | 0.32, 128-190 | 6,556 | 3.7-7.6; 440 | 72,000 | 250-320 | 0.13-0.17 | 420, 32-43, 1,150 |

At 0.32, one interval had all but 113 of the failures, and the others a median of at most 4.0 ms. The depth had fallen from over 200 to 37 at its end; the cause was not found. The first 19 s also
had 557,000 failed gets, while the rows were cold. Over the second run the nodes took 9.7 cores, about 49 µs for a request, and wrote 3.07 bytes for a log byte.

Every read of the second run, from second 68 to 116:

| Cause | Reads/s | MB/s |
|---|---|---|
| Requests, blocks of state runs | 50,800 | 412 |
| Requests, values in deltas | 6,300 | 36 |
| Requests, key files | 170 | 2 |
| Compactions | 1,300 | 140 |
| The replay | 450 | 49 |

43,400 of the requests' reads follow a miss of the rows, which is 0.31 for each get and includes the scans' values in deltas. The other 13,900 belong to 4,500 scans and 7,500 as-of gets.
On that host, fio made 115,000 to 136,000 reads/s of 8 KiB beside 300 MiB/s of writes. Multiple 0.4 needs about 90,000 (extrapolated).

One run at 0.15 of the size, with the proportions of multiple 0.4, had caches of 1.6 times a node's mean live data for 200 s, on a build shortly before 9e22c615. Every request succeeded, and the caches
stored 1.55 bytes for a live byte. 4 to 79 reads/s went to the bucket; the counter does not tell whether all were as-of gets.

## Failures and wrong guesses

- **A lag is no free buffer.** The first version raised the share from 0.15 to 0.5. The lag settled at 0.2, which doubled the reads of values in deltas and the memory of key files.
- Slow rewrites held their buffers longer. The heap passed its margin, that evicted the key files, and their reads slowed the rewrites further.
- The background's credit was capped at one operation, while reads start in batches. So it cannot have had its half. The model of the device starts reads singly, and did not show that.
- A latency target with four times the margin showed no consistent gain, in alternating periods of 6 s on a loaded machine.
- Backpressure did not bound the resident memory of the load, which reached 4,236 MiB in its first 12 s. The tails fill before any state run exists, and the lag overshoots to 1.3.

## Not built, or not measured

| Option | Estimate |
|---|---|
| Bases half as often | The merges of overlays and the scans' reads cost about as much as it saves |
| Rows in two allocations, against the allocator's rounding | 0.007 reads for a get |
| Opening an overlay's next block only when the merge needs it | 5 of a scan's 50 kB |
| Blocks of keys in state runs, for `keys_only` | 5% more space and writes for every store |

Two later changes have no measurement on a cluster: compact arrays for the searches of files and groups, and storing a block of past transactions only at its second miss.
