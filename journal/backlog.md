# Recovering from an outage

## Problem

Failures lasted three to five times as long as the outage that caused them. From the code:

- The reads that had waited for a sequencer became runnable together. Their delay then rose while they drained, which is how a pipeline recognizes overload.
- A node sent all its pending writes at once. Ten seconds of the peak are the whole bound of the tail, so the sequencer refused new writes too.
- A client retried at most 1,024 throttled requests, which are 1.4 ms of the peak, and any number of the others.
- A standby on the smaller side of a partition took over, moved every shard to its nodes, and was replaced.

## Changes

A request that an outage has held for 1 s is *backlog*, and yields to new requests wherever it waits: in the client, in a pipeline, and in a node's write
connection. Retries have a budget, and a batch carries its timeout. These were built together, and not measured separately.

| Option | Why not |
|---|---|
| Last in, first out in every queue | Not built. The backlog would still fill the sockets and the tail, which are first in, first out |
| A client paces whatever has waited in it for 1 s | Not built. Under plain overload everything would become backlog, which the overload detector ignores |
| Fail the backlog | Not built. A partition must fail no request |

## Long outages

One machine, multiple 1, 3 nodes, 1 million keys of 1 KiB. Each cell is one run, and none had a violation. They count the failed gets and writes that
were scheduled from 3 s after the fault's end until the next fault, 13 to 17 s later.

| Version | Both sequencers paused for 15 s | All nodes paused for 8 s |
|---|---|---|
| The backlog drains at about its arrival rate | 5,802,803 and 902,407 | 1,477,016 and 222,505, without having recovered before |
| Half of that rate, and a commit wakes only the reads that it satisfies | 634,079 and 53,800 | None; normal latency after 10 s |

The first version collapsed. The tail stayed at its bound for 9 s while the nodes used 13 cores. The cause is inferred from the code: each batch
has a task for each lagging shard, and every commit woke all of a shard's tasks. That is about 100,000 tasks for each second of lag, up to 140 times a second,
on the threads that had to end the lag.

The second still misses the targets after the sequencers' pause. About 8% of the requests failed until the next fault, while the median was normal
again after 14 s. That suggests one saturated client thread; it was not profiled. Two changes follow from it, and neither is measured:

| Change | State |
|---|---|
| The budget retries no request that has used half of its timeout. Those that a node returned after 10 s had doubled the backlog, and most gets among them failed again | Built |
| A pipeline paces a large backlog of reads, as the client and the write connections do | Left out. It would make more of the backlog time out |

With the first version, killing both sequencers failed no request. Gets resumed after 1.9 s, and latency was normal after 4 s.
With the second, a cold restart of every server failed no request that began after 8.6 s, and the watches had caught up after 18 s.

## Partitions

When the holder falls silent, a standby now connects to every node, and claims at once only if half of them answer. Otherwise it challenges the holder.
The placement waits 2 s if most nodes time out together, and a successor treats the absent nodes of its roster like nodes that it has lost itself.

Six nodes in network namespaces at multiple 1, with 1 million keys of 256 B. Each partition lasted 10 s, and ran once. No request failed.

| Partition | Claims | Highest get p99 of any second | The same in [fencing.md](fencing.md) |
|---|---|---|---|
| 2 of 6 nodes with the standby | 0 | 3.6 s | 2 claims, 7.6 s, and failed gets |
| 2 of 6 with the holder | 1 | 2.8 s | 3.9 s |
| 2 of 6 cut from everything | 0 | 2.2 s | |

Without load, the check costs time: in the simulator the slowest get of the first row took 1.8-1.9 s with it, and 1.4-1.7 s without.

`cargo test -p logkv-simulator recovery -- --nocapture` times more faults on virtual time, where nothing waits for a processor. No request failed with four seeds:

| Fault; partitions are two-way and each one-way | Slowest get, s |
|---|---|
| Both sequencers paused, or killed, for 5 s | 5.2-5.9; 6.2 |
| The sequencer cut from the bucket | 2.3-2.4 |
| From four of six nodes, or from all | 1.2-2.8 |
| Both replicas of a shard killed; paused or cut off | 0.4-0.5; 1.2-2.0 |
| A cold restart of every server, after 1 s | 2.8-3.0 |
| A rolling restart of the nodes | 0.074 at most |

## One pacer, newest first

A node released an outage's reads as fast as its client took them. Nodes and the Rust client now share `BacklogPacer`, which releases requests at half of
the rate at which they began.

Both sequencers paused for 15 s, on one machine at multiple 1, with 3 nodes, 1 million keys and the profile `quick`. Each row is one run, without a violation.
The first touch of memory took a quarter of the machine in the first new run and over a tenth in the second, and get p99 was 8-61 ms before the fault.

| Version | Last failed get, write after the end | Latency of gets, writes back to that before the fault |
|---|---|---|
| Before ([above](#long-outages)) | Still 8% at the next fault | |
| The pacer, oldest first (9931dfc) | 12.7 s, 7.2 s | 18 s, 15 s |
| Newest first, and the changes below (488a3de) | None, 0.17 s | 11 s, 5 s |

**The target for failures is met in that run, and normal latency after 5 s is missed.** The backlog adds half of the load for about 9 s, in which get p99
was 100-360 ms from the fourth second on. Almost every get of the outage's first 11 s failed.

The last row's changes were not measured separately. Their causes are inferred from the series and the code.

| Wrong guess | What happened | Change |
|---|---|---|
| Oldest first fails the fewest requests | The backlog was served at its deadlines. New reads that a lagging replica had held for 1 s queued behind it, and took 15 s | Newest first, and those reads are not paced. A dense backlog now survives an outage of about 5.7 s instead of 8 s (computed) |
| 1,024 waiting retries are few | Each waited about 10 ms, so a busy client retried most of what a node had held for 10 s | In both clients, a request holds its permit until it completes |
| The oldest writes of a backlog commit in time | They expired during their commit, with an unknown outcome | Once sent, they have the client's deadline |

## A cold restart still misses its target

Every server restarted with an empty cache, in the same setup.

| Version | Last failed get, write after the kill | Watch delivery normal after | Conditions |
|---|---|---|---|
| Shortly before 488a3de, 18 s after the pause above | 21 s, 21 s | Not within 24 s | Other tests shared the machine |
| 488a3de | 9.0 s, 8.8 s | 17 s | First touches of memory took 28% of the machine |
| The experiment below | 19 s, 19 s, the end of the run | Not within 19 s | Other tests took about 15% of the machine |

In the second row, some gets took 12 to 15 s until 11 s after the kill. From the code: reads beyond the limit on tasks wait first in, first out, and those that
waited for one shard run a few at a time. An experiment served both kinds as paced batches once their replica was warm. Its only run was disturbed and
showed no gain, so it was not merged.

Not measured under load after these changes: a shard that loses both replicas, a third of the nodes, the partitions, the rolling restart, the Python client and HTTP.
