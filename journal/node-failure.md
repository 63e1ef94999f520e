# Losing a compute node at peak

The target is no failed request through the client library, and get p99 back after 2 s. Each figure is one run.

## The first measurement

Multiple 1 on one 32-core machine, where get p99 was 9-14 ms without a fault. No answer was wrong.

| Fault | Failed requests | Get p99 in each second from the fault, ms |
|---|---|---|
| Kill one of 3 nodes, which restarts at once | 0 | 401, 383, 449, 138, 19 |
| Pause one for 10 s | 0 | 473, 23, 66, 98, 23 |
| The paused node resumes | 0 | 868, 614, 27, 50, 30, 173 |
| Rolling restart | 385,000 `throttled` | Up to 2,949 |
| Kill 3 of 9 nodes | 2.7 million, until the machine's memory ran out | 12,000 |

Nine nodes at multiple 1 saturate that machine before any fault, with a get p99 of 37-348 ms, so the last row measures the machine.

The surprise was that a node's return cost more than its loss. A restarted or resumed node reported a replica as warm as soon as its layers
were cached, and a paused node had never stopped reporting that. Reads then waited while it replayed the tail.

## Changes

These were made together, and were not timed separately or at multiple 1.

| Change | Why |
|---|---|
| A replica is warm only once it is within 300 ms of the committed txid, counted anew from each assignment | See above. It then stays warm, so that load does not move shards |
| For 5 s after a node's connection closes, a shard that still has a replica waits for a new node | The other nodes loaded half as many shards again while they served half as many reads again, and dropped them seconds later |

| Option | Why not |
|---|---|
| The same delay for a node that times out | It is paused or cut off, and no supervisor brings it back soon. A busy cluster has it now; see the last section |
| The same delay for a drain | A drain promises two serving replicas throughout. So a rolling restart still loads each shard twice |
| Hedging reads after 50 ms of silence | Not built. It would remove the 0.5 s of a pause, but needs a threshold that follows the round trip, and doubles reads when nodes are slow |

After them, at multiple 0.25 with 256 B values, no request failed in a rolling restart or when 3 of 9 nodes were killed and then paused. Get p99 was
raised for 1 s after the kill and 3 s after the pause, and not at all when the nodes resumed. That load is too different to give the changes' gain.

## Loading replicas at peak

At multiple 1 a kill then cost one second. But 2-3 s after a pause, when the two other nodes each loaded five shards, gets waited over a second. The cores were not
saturated. In a profile, all eight request threads of a node stopped together for 300 ms, while its transfer threads spent up to 3 cores on first touches of
new memory ([memory-tier.md](memory-tier.md)). The lock that they waited for was not identified.

| Version | Get p99 in each second from a pause of 10 s, ms | From its end | Failed |
|---|---|---|---|
| Before | 492, 5, 1,049, 1,556, 1,245, 399, 7 | 92, 165, 193, 74, 64, 9 | 39,309 gets |
| Before, again | 500, 5, 9, 459, 1,245, 1,044, 737, 11 | 504, 77, 50, 188, 721, 442 | 0 |
| A busy node loads one shard at a time, 1 s apart; a returning node serves once all its shards are warm; cold replicas move first | 573, 24, 7, 39, 15, 8, 5 | 27, 79, 14, 21, 6 | 0 |
| The same, with pinned request threads | 573, 2, 4, 2, 3, 416, 96, 365, 48, 3 | 53, 92, 17, 19, 5 | 0 |

The price is that a shard has one replica for up to about 10 s longer. The second peak of the last row was not profiled.

A drain then outlasts its timeout, and the node ended its pipelines while clients still routed to it: 307 and 422 ms. After 2 s it now reports the
replicas that have a peer as not warm, so it leaves the topology first. A busy cluster therefore no longer keeps two serving replicas throughout a drain.

## A node that reaches clients but no sequencer

Its requests moved after 2 s, when it left the topology, but its watches waited 8 s, because it still sent heartbeats. Ending them on the node after 2 s would
also end every watch in a slow handoff. So the client moves them when the node leaves the topology, and asks another node for that after 2.5 s without an update.

At multiple 1, gets also waited 1 s again and again during that partition. The cause is inferred from the code: a refresh without a named source asked the first seed,
which was the cut node, and adopted its old topology. Such a refresh now prefers a seed that the topology lists. Neither change has been measured on real processes.

## A shard that loses every replica

With 2 replicas, 3 of 9 nodes hold both of a given shard with probability 1/12. A one-way cut of a third of the nodes had failed 3.2 million gets
([independent-check.md](independent-check.md)). A cold read takes a task, a node allows 65,536, and a shard at multiple 1 gets 37,000 reads/s. So after 2 s
the node answered `throttled`, and the client retries only 1,024 of those at a time.

Reads beyond the limit now wait for it in batches. The first test, with 70,000 gets, passed while one of the two paths was unfixed: reads that are forwarded to a node
that is not yet a replica. It also sat at the simulator's limit on polls per second. Its replacement lowers the node's limit to 100 and sends 5,000 gets, and found
that path at once. The cut has not been repeated on separate machines, so this cause is inferred from the code.

At multiple 1, killing 3 of 9 nodes then failed no request. Pausing 3 failed 762,000 with `throttled`, and the run was stopped after 8 s because the machine's memory ran low.
That run was not profiled.

## Where a cold replica's time went

The memory was one copy of each key file's index for every waiting read ([memory-bound.md](memory-bound.md)). The time had these causes.

| Cause | Evidence | Change |
|---|---|---|
| Each miss fetched 256 KiB. A node of 9 may make 444 requests a second, so a shard's chunks queued for seconds, and were still sent after the prefetch had delivered their file | The code | Queued misses are cancelled when their file is complete. With 8 MiB of misses in flight, they join the file's prefetch. History is fetched whole once 96 MiB are in flight and 8 chunks are of one file |
| Flushes queued behind those misses, so the tail grew | The code | Flushes and manifests have a priority above reads |
| Every node loaded a shard whose replicas were silent, 0.9 s before the sequencer chose two | The code | A forwarding node waits for that choice, for up to 2 s |
| A reader polled the download that it waited for, and so started the blocking thread that stores it. Its `mmap` waited for the threads that fault in new memory, while it held the lock of Tokio's blocking pool | A profile of a pause at multiple 1: 18 stops of request threads in `spawn_blocking`, of up to 148 ms, in a second with a get p99 of 184 ms | Only a stream thread polls a download, and at most 8 are stored at once |
| The other nodes loaded a paused node's shards, and it loaded them again seconds later | The second peak after a pause, above | While the nodes serve 10,000 reads/s each, a shard that still has a replica waits 15 s for a silent node, and returns to it |

The last change hides the cost of loading for a short fault, such as the workloads' 10 s. A node that stays silent still causes that load, 15 s later, and until then a second
failure makes its shards cold. That case was not measured after the changes. The priority does not divide the budget by need: a node that loads has the same share as an idle one.

| Pause, one run each | Before | The memory changes and the first and third row | All |
|---|---|---|---|
| A shard's only replica, multiple 0.2, 256 B, 6 shared cores: get p99 in each second, ms | 3,064, 2,425, 1,704, 578, 17 | 2,884, 1,892, 823, 210, 15 | |
| The same: cache misses; the worst write p99 | 33,808; 1,671 ms | 7,583; 872 ms | |
| 3 of 9 nodes, multiple 1, 1 KiB, `--memory-size 3GiB`, with heap profiling: failed gets; writes | Stopped, for lack of memory | 42,153; 553,870 | Not repeated |
| The same with 256 B values, without profiling | | | 0; 0. Get p99 4,260, 3,359, 2,408, 1,475, 1,171, 305, 13 ms |

The changes were not timed one by one. Of the 4.3 s in the last row, about 1.9 s are the timeouts by which the sequencer notices a pause. In the row above it, the writes failed after the
nodes resumed, when the generator was 0.6 s late too: nine nodes with 1 KiB values saturate the machine.

Three runs of one failing node with 1 KiB values were bad even before their first fault, with a write p99 of about 1 s. In one, during which other tests ran, gets waited up to 12 s
after the restart and 710,000 were throttled; it was not profiled. In a profile of the third, the 8 cores that are not reserved were 97% busy, 2 of them with prefaulting. In that run, under 1% of
the gets of the second in which the paused node resumed took 6.8 s, for an unknown reason.

A node that is cut off from the sequencers still delayed gets by 1 s for five more seconds. The likely cause: a resent request is old, so the client asked another node for the topology,
which could be the cut one. Since nodes mark a topology as stale, the delay ends 3 s after the cut, for watches too.

A fourth run with 1 KiB values, after changes that lower the load of the unreserved cores, had no failure. Its get p99 was mostly 3-16 ms between the faults, as before them.

## Runs before release 0.1.0 that were not repeated

At multiple 1, one run each.

| Fault | Values | Failed requests | Worst second: get p99 / p99.9, ms | Get p99 before; from 2 s after, ms | 5 ms after 2 s |
|---|---|---|---|---|---|
| Pause 3 of 9, on an earlier commit with heap profiling | 1 KiB | 0.3% of gets, and 15% of writes | 3,359 for p99 | Not normal 12 s after they resumed; the machine is saturated | **Missed** |
| `rolling_restart`, on an earlier commit | 1 KiB | 0 | Nodes 104-623 / 213-766; active sequencer 1,556 / 1,778 | Under 25 after 3-5 s | **Missed** |

![Rolling restart](images/rolling-restart.png)

An index stall, on a commit whose gets were slower than the release's:

![Index stall](images/index-stall.png)
