# History on disk

## Problem

On disks that were two thirds empty, a get of yesterday took 0.5 bucket GETs and a scan of 20 rows 2.9, or $16,000 a month for 30,000 reads a second. The deltas that a replica has pinned stay on
its disk, but merges soon replace them, and neither their outputs nor the images were cached. Blocks hold at most 4 GiB, and each costs a request. Full-size nodes are short of CPU time at the peak,
so the remedy could add no bytes there.

## Options

| Option | Verdict |
|---|---|
| Replicas download every output of history, the newest first | Rejected on paper. That is 1.4 to 2.3 more bytes on each link and disk for a byte of log, beside today's 2.7 to 4, whether or not anybody reads the past |
| The indexer keeps what it uploads, and reads of the past go to it | Rejected on paper. It saves the link but not the disk, needs routing by age in three clients, and loses everything when the indexer changes |
| Replicas keep reading a merge's inputs | Rejected on paper. It adds no byte, but the bucket has deleted them, so one eviction or a restart loses a whole run, and erasure needs a second rule |
| A file is downloaded once its misses have cost as much as that | About 200 misses for 30 MiB, which is 0.4 GETs for a get in the first 25 s of `yesterday.toml` (computed) |
| **A miss fetches a piece of 4 MiB into the file's partial copy** | Chosen. Partial copies, their catalog, eviction and erasure existed. The misses show which half of a shard a replica serves, so history is stored once without any routing |

A piece is speculation, so a credit bounds it: 64 KiB for each miss and each hit of a piece, and 1 GiB at the start. [caches.md](../docs/caches.md#history) lists the other conditions.

## Results

Each figure is one run, with three nodes of one request thread on a shared machine. Unless a run had its own cores, only its counts mean anything. No answer was wrong.
A miss is a read that waited for the bucket. The nodes' compactions add about 15 misses and 44 GETs a second in every phase.

| `workloads/history/yesterday.toml` | Before | After |
|---|---|---|
| Misses for a get of yesterday, in its 25 s | 0.54 | 0.038; 0.025 in an earlier build |
| For a scan | 2.7 | 0.29; 0.05 |
| The same less the background, as GETs: get; scan | 0.51; 2.4 | Under 0.01; 0 |
| History downloaded before the first read of the past | 0 | 0 |

That workload's gets of 20 to 30 s ago load half of the bytes in the 15 s before. Without them, 800 to 1,000 MB must arrive in the 25 s:

| Without those gets | GETs for a get, less the background | For a scan | |
|---|---|---|---|
| On 12 cores of its own | 0.040 | 0 | 60% of the bytes arrived in 2 s. The latest gets' p99 stayed at 2.2 ms |
| Beside a load average of 80 to 250, twice | 0.17 and 0.21 | 0 | The transfers have a low priority, so the bytes needed about 10 s |

The peak mix at multiple 0.04, with the state on disk, downloaded no history in 70 s.

| `workloads/history/uncached.toml`, side by side with the caches on tmpfs, less the idle phase | Before | After |
|---|---|---|
| GETs for a scan of 20 rows | 5.8 | 4.1 |
| The nodes' CPU time for a get, which takes 0.8 GETs | 466 µs | 407 µs |

On a disk, a scan took 7.2 GETs before, 6.8 with gaps of 32 KiB, 5.1 with 256 KiB and the current state's values, and 3.5 with 1 MiB and no limit from the link.

`workloads/history/burst.toml` offers each request thread 10,000 uncached gets a second, where 30,000 are 2,500 for each whole node at full size. Both builds ran side by side, on six cores each:

| During the 15 s of those gets | Before | After |
|---|---|---|
| Latest gets: success; p99 | 97.3%; 383 ms. In another run 100%; 101 ms | 100%; 57 ms |
| Writes: success; p99 | 94.8%; 745 ms. In that run 100%; 643 ms | 100%; 260 ms |
| Uncached gets that succeed | 40%; 44% | 22% |

**Both still miss the limits of 5 and 250 ms.** The limit on the misses is at its minimum, and the refused gets take the rest: each first searches the current state and the cached keys.
Refusing them before that work would also refuse the hits. Two more pairs shared their cores with other programs, and both builds failed 18 to 93% of their latest requests in those. It was not run at full size.

## What failed

| Attempt | What happened | Change |
|---|---|---|
| Any foreground miss may fetch a piece | 1.4 MB/s were downloaded without any read of the past, for the node's own reads | Only a client's read counts |
| The same for snapshots of any age | The peak mix at multiple 0.04, whose as-of gets are 1 to 20 s old and miss 4% of the time, downloaded 12 to 15 MB/s. That was a fifth of its disk writes, and 400 kB for each saved GET, since those files last seconds | A snapshot must have been below the watermark for 20 s |
| Gaps of 256 KiB in a scan's requests, with the old admission of blocks | One earlier miss among a request's blocks stored them all, and the disk writes tripled | Each block of a transaction file needs its own second miss |
| Misses run on the request threads, and their transfers at a low priority, without a limit | They served a third more GETs on the same cores, but the latest gets' p99 rose from 0.1 to 2.5 s. The request threads were the limit, and a low priority elsewhere does not protect those | The limit on the misses follows those threads' utilization |
| The seeded test read the data file in aligned words | It reported deleted bytes that were not there, since a simulated file grows by odd lengths | It searches at every offset |

A rule that compares the reads' rate with the log's was considered for the peak. It separates the two workloads by a factor of 1.6 only, and would turn history off for a slower dashboard.

## Scans

A scan at a random txid finds two thirds of its rows in deltas, each in another place. Only values in key order remove that at any size.

| Layout (computed, for uniform overwrites of 1.44 times the state a day) | Rows of 20 in deltas, on average | More bytes stored |
|---|---|---|
| Today: an image when the deltas are three times the state | 13.7 | |
| A state run for each day, read at any time of the day | 9.4 | 2.1 TB for each day that it is kept |
| The same, read exactly at its txid | 0 | The same |
| Every base and overlay, kept for 48 hours | 1.5 | About 19 TB, or 3% of the store |

So daily state runs pay only for dashboards that name the run's own txid, and no client can know that. They were not built. Keeping the replaced state runs would pay where the disks have no room for
history. It changes the manifest, the collector, `verify` and backups, and is the next step for large tenants.

What was built needs no format. A scan takes its unchanged values from the current state, which is a quarter of them after a day and 94% after an hour. It also reads across gaps of up to 1 MiB while the
download window has spare capacity. **That helps only tenants with up to some tens of MB in a window**, which the test's are. A large tenant's uncached scan still takes a GET for most of its rows.

## The CPU time of an uncached get

A profile of 2,000 uncached gets a second had no function above 2%, apart from the kernel's context switches. 40% of the time was in the kernel. The HTTP client's threads alone took about 170 µs for a
GET, which exceeds the target of 150 µs for the whole get. A miss passed through a request thread, a stream thread and a transfer thread, and back. It no longer visits the stream thread.
The target needs a client that signs and sends ranged GETs from the request thread's own event loop, in batches. That was not attempted.
