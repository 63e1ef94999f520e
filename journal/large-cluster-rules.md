# Which rules a cluster of 500 nodes needs

## Problem

Four mechanisms exist only for large clusters. They were added in groups ([cold-restart.md](cold-restart.md)), so the gain of each was unknown.
[peak-ablations.md](peak-ablations.md) has the same question for wake coalescing, core lending, prefaulting and the replay rate, and
[commit-hedging.md](commit-hedging.md#a-measured-delay) for the hedge delay.

## Method

A temporary patch of 0aef0fa turned each mechanism off on a schedule, within one run where that was possible. All runs had 500 nodes on one 32-core machine, 200,000 keys,
59,000 requests/s and 50,000 watches, without link-time optimization. None had a violation. A figure of a switched run is the median over its seconds.

## Gateways: removed

A node that forwarded little did so through one of 22 gateways, to save connections. `workloads/cold_restart.toml` for 31 s with the restart at 11 s, one run each:

| | With gateways | Without |
|---|---|---|
| Get p99 in the 8 s before the restart | 69-181 ms | 45-55 ms |
| Gets resume | 2.1 s | 1.3 s |
| 99% of the watches have caught up | 12.8 s | 8.0 s |
| Get p99 in the last 5 s | 434-889 ms | 55-81 ms |
| Get p50; write p50, whole run | 305; 471 ms | 38; 295 ms |
| The nodes' cores at the end | 23-24 | 21-23 |
| The nodes' memory at the end | 29 GiB | **44 GiB** |

A third run, in steady state with random nodes, turned them off after 30 s. Opening the connections raised get p99 to 3.5 s for a few seconds, and it then settled at 0.3-0.9 s,
against 0.5-0.9 s before any switch. The watches of that run stayed on their gateways.

So gateways saved 30 MB for each node and cost latency. The likely reason is that a gateway has one thread, and adds two coalesced wakes to each request; it was not profiled. The gain that they
were once credited with probably came from the other changes of their group. They were removed with their token type and their own rate limiter.

**This was not repeated on separate machines**, where packets are scarcer. The only run there removed gateways and the wait for a replica together ([send-once.md](send-once.md#what-became-unnecessary)).
Clients that route their own requests never used a gateway.

## Longer client ticks: kept

Above 48 nodes a client probes less often. `workloads/large_cluster.toml`, switched every 4 or 5 s:

| Get p50 / p99, ms | Longer ticks | 100 ms |
|---|---|---|
| Clients route their requests | 108 / 170 | 95 / 167 |
| Clients pick nodes at random, so 500 nodes forward and probe | 308 / 889 | 705 / 1,888 |

## The message interval: kept, for separate machines

[Relays](relays.md) have since replaced it.

Commits and small messages of writes are 50 ms apart at 500 nodes. The same workload with routing clients, switched every 4 s. Without the interval the read horizon also falls from 50 ms to 3 ms.

| | With it | Without |
|---|---|---|
| Get p50 / p99, ms | 108 / 170 | 94 / 165 |
| Write p50 / p99, ms | 347 / 431 | 283 / 365 |
| Cores: sequencers, nodes | About 2.2, 12 | About 3.1, 15 |

On one machine it trades 65 ms of each write for about four cores. It stays because of separate machines: there the sequencer already sends 40,000 packets/s with it
([read-horizons.md](read-horizons.md)), on links that carry 23,000 to 46,000, and a run with too short an interval completed about 60% of its gets
([sequencer-link.md](sequencer-link.md)). That run was of an earlier form of the interval.

## Waiting for a replica: kept, not measured alone

Above 48 nodes, a node does not load a shard whose replicas still reach the sequencer. Its absence caused the first collapse in [cold-restart.md](cold-restart.md).
