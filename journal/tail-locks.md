# The tail's lock

## The problem

At multiple 1 the median get took 20 ms while a third of the cores were idle and the profile was flat. Each shard had one reader-writer
lock. Appending and trimming held it for about 0.9 cores' worth of time across three nodes, so some shard of a node was locked 30% of the
time. A pipelined batch touches nearly every shard, so all worker threads queued behind whichever was locked, and each handover needed a wakeup.

The first guess was the host: 12 to 20% of the CPU time was stolen in those runs. That made it worse, but an idle machine showed the same.

## Options

| Option | Notes |
|---|---|
| Shorter holds with fair unlocking (first version) | A convoy: readers and the trimmer alternate, one sleep each |
| A lock-free skip list | Not built. The row cache and the dead ranges rely on the lock to order them with trimming |
| A thread per shard | Not built. A batch would be split and joined again, and one hot shard would have one core |
| **16 partitions by tenant hash, at most 16 records per hold** | Chosen. Every read is within one tenant, so each invariant holds per partition unchanged |

Alternating 45 s runs of the peak mix at multiple 1, on an idle 32-core machine. The second commit also made the overload detector ignore
stalls ([overload.md](overload.md)), which accounts for the success ratio and not for the latency.

| | Get p50 | Get p99 | Get success | Write p99 |
|---|---|---|---|---|
| One lock | 33.3, 4.8, 5.5 ms | 1,262, 191, 272 ms | 73.2, 99.96, 99.74% | 1,327, 330, 389 ms |
| Partitions | 3.0, 2.6, 2.6 ms | 21.3, 16.8, 14.3 ms | 100% | 228, 225, 226 ms |

## Other long turns on worker threads

Next, reading a replay's pages moved to the background threads. On a shared machine with 500,000 keys, get p99 went from 14 to about
7.5 ms (one run each, and the second had 8 generator threads instead of 6). Streams now also yield between messages, and a batch polls at most 128 watches.
Turns of more than 1.5 ms in a stream's body went from 373 to 135 in 3 s.
