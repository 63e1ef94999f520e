# Bursts

## Problem

One tenant's burst must not push the others past their limits. Each workload of `workloads/uneven/` ran once for 12 s with 1 million keys, with
its event moved to 4 s, on one shared 32-core machine. Its host backs each new page on first use, which took 1 to 4 cores in every run, and the control
`steady` had a get p99 of 4.7 and 12.6 ms. So only large differences count.

| Workload | Others' get p99 on 7770cb8, ms | Afterwards | Cause |
|---|---|---|---|
| `import` | 2,998 | 23, 492 | One shard's slices were applied too slowly |
| `queue` | 393 | 4.4 | Scans held the tail's lock |
| `sudden_peak` | 117 in its first second | 3.6; every limit met | The generator's own lock |
| `slow_readers` | 22 | 7.5 | The client copied each value for each watch |
| `shared_prefix` | 5.3 | Not repeated | |

1,000 unread HTTP watches on nested prefixes, with values of 1 MiB, already shared their encoding: the node grew by 59 MiB for 20 values, and another tenant's gets took 1 to 3 ms.

## A queue

The guess was that scans cross the consumed keys, but dead ranges already skip those. The profile showed lookups in the tail instead. A scan copies
the tail until it has enough live rows. The 6,000 keys after the head had only an uncommitted delete there, so it copied its limit of 4,096 keys under the lock,
and the shard's appends waited. Such a key now counts as live.

The run then collapsed, probably because dead ranges were joined up to the watermark, so that a delayed scan could use none and crossed the whole queue.
Ranges are now joined in proportion to their age. The two changes were timed together: the queue's scan p99 fell from 6,423 to 11 ms.

A scan's first crossing of many deletes still runs on a request thread, for up to 50,000 keys.

## 50,000 watches at once

The cluster was not the cause: the generator's lag p99 was 103 ms in that second. Each watch took its thread's lock three times, from a thread of low priority.
A watch is now prepared before its scheduled time, and its results go through the inbox. The lag p99 is 1.0 ms, and the watches open in 125 ms at p99.

## Slow watches

A client copies a slow watch's values out of their message, and did so for each of 10,000 watches of one update. Page faults of stream threads, mostly the generator's, took 3 cores. The watches now share one copy.
The run afterwards still missed the get limit, and the write limit because of one second with a p99 of 465 ms, which was not explained.

## An import

[One rate for each shard](write-rates.md) has since replaced this pacer, with the same target of half of a thread.

In steps beside the peak mix, 120,000 imported keys a second delayed nobody, and 240,000 raised the get p99 to 400 ms in the first second. The tail was then at half of its
bound, so backpressure had not begun. One task applies a shard's slices, and a latest read waits once it is a commit behind.

| Option | Verdict |
|---|---|
| A default write limit for each tenant | Not built. The right rate depends on the machine and the value size |
| A window of bytes in flight | Not built. It is sent in one burst for each commit |
| The sequencer follows the slowest replica | Not built. It would see every replica, but a paused node would delay writes |
| **The node charges each write its replica's measured time per byte** | Chosen, with a target of half of a thread |

| Import of 480,000 keys/s | Others' get p99, ms | Their write p99, ms | Accepted share of the import |
|---|---|---|---|
| The pacer turned off | 2,376 | 549 | 42% |
| **The pacer, in the same build** | 23, 492 | 276, 342 | 50%, 36% |

A first version measured only the busy time, and had 2,556 ms on a disturbed machine. A task that waits for a core lags without being busy, so paced writes also wait while the replica is behind.

**The limits are still missed.** The eight cores that run the stream threads, the bucket and the sequencer's uploads were 97% busy, and prefaulting the nodes' growing caches took about 3 cores.
The pacer also sees only its own replica, does nothing on a node that is not one, and does not protect the node's link to the sequencer.
