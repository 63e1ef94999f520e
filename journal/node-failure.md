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
| The same delay for a node that times out | It is paused or cut off, and no supervisor brings it back soon |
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
