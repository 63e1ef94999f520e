# The cost of reading the past

## The problem

Every as-of get in a closed window that was not cached took a request for a block of keys and one for the value, each of at least 16 KiB. That was so even
if the key had not changed since, or if another reader of the same snapshot had just read it and the block had not been admitted.

## The changes

The counts are from `tests/index/past_reads.rs`, with values of 500 bytes.

| Change | Its own gain |
|---|---|
| A get first looks in the open window's image, if that is cached | 999 gets of unchanged keys take no request |
| Past rows, in a table of their own | Repeating 300 gets and 3 scans at three snapshots takes no request, on a node without a disk |
| A miss whose block would not be admitted fetches only its range | 500 bytes per value instead of 16 or 32 KiB |
| Key files of closed windows stay 16 times longer than values | Not measured. They are an estimated 4% of the bytes with values of 1 KiB |

| Option that was not built | Reason |
|---|---|
| Looking in the whole open window | A key that has changed since the image is then a miss, although the image has its version |
| Looking in the image before the closed window | With a short retention, closed windows are in memory, and every as-of get of a changed key would search twice |
| Past rows in the table of the current ones | Frequent reads of history would evict the current state |
| Keying past rows by snapshot | A version's txid range also serves every snapshot between its txid and the one that was read |
| Evicting all of history's values before any of its key files | Old key files would fill the cache, and the window that has just closed would lose its values at once |

A past row ends at the txid of the read that found it, because the next version may be in a run that the read did not visit.
Its 10% of the memory came from the decoded parts, so the current rows keep theirs.

## On a cluster

One node had 100,000 keys, 1,500 writes/s, a window each 42 s, 100 MiB of memory and 220 MiB of disk. For 20 s, 1,500 gets/s named random points 50 to 70 s ago. The versions before
and after ran side by side, once, on a machine with 100 to 200 runnable threads on 32 cores. No answer was wrong.

| | Success | p50 | p99 |
|---|---|---|---|
| Before | 88% | 553 ms | 9.8 s |
| After | 100% | 47 ms | 2.7 s |

In both, writes stalled for seconds once those reads began. The suspect is the bucket's stand-in, which starts a blocking task for each GET and had too little CPU.

One later run on a quiet machine had the rates of `uncached_history.toml`, with ages of 30 to 70 s during its last 28 s. It **fails**, with no wrong answer.

| | Result |
|---|---|
| Latest reads, writes and watches | All succeed. Get p99 is 5.8 ms. Write p99 is 514 ms: up to 680 ms in 10 seconds near the start of the as-of reads, and otherwise about 225 |
| As-of gets; scans | 94% succeed, at a p99 of 1.5 s; 85%, at 2.1 s. Refusals end after about 12 s |
| The bucket | The nodes' limit grows from 4,000 to 15,800 requests/s, and about 12,000 misses/s remain. It throttled none, so the refusals came before its limit |

## A faster request rate

The rate grew by 25% a second, so refusals came 12 s before any throttling. On virtual time, with one run each:

| Growth of the rate's logarithm, each second | Share of 10 times the budget that is served after 2 s | Share of a bucket's limit that is used; of the requests that are throttled |
|---|---|---|
| 0.25 | 29% | 77-83%; 0.3-0.5% |
| 0.7 | 99% | 78-80%; 0.4% |
| **1.0** | 100% | 77-81%; 0.3-0.6% |
| 1.4, 1.8 and 2.3 | | Queued misses stall for over 600 ms after the first throttling |

In every row, throttling lowers the rate from its mean over a second, which is what the bucket has counted.

On one machine, with 30,000 as-of gets/s and 1,000 scans/s, one run each:

| Run | As-of gets: success, p99 | Get p99 | Write p99 | Notes |
|---|---|---|---|---|
| `uncached_history`, 80 s | 99.8%, 5.4 s | 6.4 ms | 494 ms | From 11 s after the first as-of read: 190 ms, 4-9 ms and 225-233 ms |
| Ages of 30 to 95 s, from 100 s of 140 | 81%, 10.7 s | 205 ms | 2.4 s | The stand-in ran each GET on a blocking thread. A node made only 2,500 GETs/s of a limit of 6,000 |
| The same, after the stand-in stopped using blocking threads on tmpfs, among other changes | 98.5%, 7.1 s | 7.6 ms | 791 ms | No failure after 7 s. From 13 s: 200-264 ms, 4-20 ms and 225-315 ms |
| `shared_snapshots`, with 32 replays | 100%, 285 ms | 13.8 ms | 242 ms | Get p99 was 6-10 ms in the 5 s before the as-of reads |

Every latest read, write and watch succeeded. **Each run misses a latency limit.** In the first ten seconds of random points, commits slow down by 300 to 700 ms while the nodes open
thousands of connections, and the slow requests hold the rate back. The cause of that slowdown was not found.

## Why the first seconds miss the limits

Both workloads ran at multiple 1 for 81 to 85 s, on 32 cores beside 50 to 300 other runnable threads, so their latencies decide nothing. No answer was wrong. The figures are from the nodes'
counters and each thread's `schedstat`, one run each.

| Cause | Evidence | Change |
|---|---|---|
| Clients retry refusals for up to 15 s | 32,000 to 60,000 refusals/s for 31,000 offered reads. The late successes are the as-of p99 of 8 to 14 s | The history queue should set `overloaded`, as the disk does |
| A node at its memory limit purges its heap and prefaults it again, continuously | 1.3 to 1.5 cores in those two threads, from the first as-of read on. The reserves alone can leave 1 GiB of dirty pages, which is the margin | The reserve shrinks near the limit: 0.2 to 0.6 cores. With 32 replays, up to 1.1 remain |
| Misses fill the 8 cores that the stand-in, the feeds and the sequencer share | 12,000 misses/s add 1.5 cores to the nodes' stream threads, 1.4 to their transfers and 1.1 to the stand-in: 330 µs each. Writes then take 2 s | None |

In `shared_snapshots`, 17 s after the first as-of read, nothing was refused, and a second's p99 was 188 ms for as-of gets, 268 ms for writes and 15 ms for gets. Before any as-of read, gets had 7 to 14 ms.

Wrong guesses:

- That connections overflow the stand-in's backlog. The kernel counted no overflow during those seconds.
- That the history queue refuses writes. The report showed one message for each error code, whichever operation had it.

| Option that was not built | Reason |
|---|---|
| Keeping evicted history on the free disk | It would cover about a fifth of the ages that are read (estimated), and take the space of blocks, of which each replica holds only its own tenants' |
| Downloading a whole file after its 24th miss | The files that are read exceed a node's caches, so they would evict each other |
| Running misses in the background pool | They would wait behind replays, and hold the queue's lock at idle priority |

## Failures

- The first version hung. `try_without_waiting` took the flag that an inner `interleave` had left set for the end of a turn, and returned `Pending` to a caller that never polled again.
- In one run on an overloaded machine, before these changes, the disk made about 1,000 reads/s. Only 0.7% of the gets succeeded, some after 30 s, and 14% of the writes.
  The disk's queue admits 200 ms of reads by its estimate, which starts at 128,000 a second, and it never refused a read that it had admitted. So it could
  hold over a minute of them. It now refuses the reads of a tenant that waits 600 ms for a turn. That cause is an inference.
- Also refusing new reads once a turn took 200 ms raised a busy tenant's worst latency from under 0.7 to 1.8 s, on virtual time. Presumably the queue then drained, and
  admitted that tenant's burst. It was removed.

## Open

- [History on disk](history-on-disk.md) has since changed the misses and the scans.
- A miss costs the shared cores 330 µs, including its block's store.
- One tenant's 15,000 uncached gets/s still delay other tenants on a node with 100 MiB of memory. On a busy machine, the median of their get p99 in each second rose from 3-5 ms to
  24 ms before these changes, and to 33 ms after them (103 ms in a busier run). Their reads use the disk too, which wrote 40 MiB/s. Exact ranges cut the bytes from the bucket by 36%.
