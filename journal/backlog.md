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
