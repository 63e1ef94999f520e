# Relays

## Problem

With 500 nodes on separate machines, the sequencer's machine handled 25,500 packets a second while idle and 77,000 under a quarter of the peak's writes, which is all that it could carry. A write took 3 s.
Commits were already spaced by 0.1 ms for each node to contain that ([large-cluster-rules.md](large-cluster-rules.md)).

The targets are 3,000 packets/s idle and 35,000 at the whole peak with 500 nodes. On one machine, 240 nodes may have 1.2 times the packets of 24, and 1.05 times their write p50.

## Where the packets went

`workloads/node_counts.toml` has 10,000 writes and 10,000 gets a second. `tools/count_packets.py` counts both directions, with bare acknowledgements. A socket's purpose was inferred from its bytes.
This is 3b5b586c on 12 cores of a busy machine, one run each.

| The sequencer's packets/s | 24 nodes, idle | 90 nodes, idle | 24 nodes | 240 nodes |
|---|---|---|---|---|
| Heartbeats, barriers and reports | 900 | | 15,500 | 21,900 |
| Writes and their replies | 150 | | 11,600 | 15,100 |
| The feed | 70 | | 2,300 | 14,200 |
| All nodes | 1,120 | 4,480 | 29,400 | 51,300 |
| The bucket; the standby | 100; 60 | 110; 60 | 1,400; 130 | 1,070; 105 |

No purpose dominates, and 26% of the packets with 240 nodes were bare acknowledgements. The links between idle nodes had 9 packets/s for each node, and the standby's traffic does not depend on the nodes.

## Options

| Option | The sequencer's packets/s with 500 nodes | |
|---|---|---|
| Fewer direct messages: one connection for each node | Idle 15,000, since a lease needs 10 heartbeats a second. At the peak at least 100,000, for one renewal in each horizon of 20 ms and its reply (computed) | Rejected |
| A relay that understands the messages: it merges barriers, and fans out marks and views | As the chosen one | Not built. It needs new proofs for leases and horizons, a second path in the feed, and a member's writes and subscriptions restart with its relay. It would also save the sequencer's CPU time |
| A tunnel for whole connections, such as yamux | As the chosen one | Not built. A relay's failure would end its members' connections, so the sequencer could not tell it from theirs, and a takeover would wait for relays |
| **The frames of a direct connection move to a relay and back** | 3,090 idle and 18,100 at the peak's writes (below) | Chosen |

The connection's own socket stays open and idle. It still reports a killed process at once, and it is the fallback, so leaving a relay needs no handshake. Nothing above `Sender` and `Receiver` changed, apart from
marking heartbeats, reports and the poll for size tasks as *deferrable*. Nodes derive the relays from the view, so the view gained no field.

A stream that has 1 MiB unacknowledged returns to its socket, where TCP does the flow control. That covers a paused member and a sequencer that does not read. It was [wrong for a bulk load](500-nodes.md#the-collapses).

A member leaves a slow relay only for one that it has measured to be twice as fast. An absolute threshold would have sent every member to its own socket whenever the sequencer is slow, and so made it slower.

## The models

`model/relays.rs` runs both production ends through 234,800 states, with a relay that delays, drops, repeats and reorders frames. Each direction delivers every frame once and in order, and each of six rules, when dropped, yields a gap or a repeat.
The models of leases and horizons already delay every message arbitrarily, so that is all that they need of a relay. Each gained a mutation in which the relay does more, and each of those yields a stale read:
it checks the lease for its member, or it answers a barrier with an earlier reply.

## Results

The same workload on a quiet machine with 32 cores, without link-time optimization. Three runs, and one with 500 nodes. None had a failed request or a violation.

| | 24 nodes, which have no relay | 240 nodes | 500 nodes | 500 nodes, idle |
|---|---|---|---|---|
| The sequencer's packets/s | 32,400-32,900 | 14,800-15,200 | 25,000 | 3,090 |
| Its cores | 1.18-1.26 | 1.89-1.92 | 2.35 | 0.42 |
| Write p50, ms | 191, 191, 189 | 207, 205, 204 | 217 | |
| Get p50, ms | 1.3-1.4 | 12-15 | 29 | |
| The nodes' cores | 4.3-4.5 | 12.3-13.0 | 15.2 | 4.3 |
| Packets/s between nodes, counted at both ends | 15,000 | 164,000 | 208,000 | 40,300 |

- **The packets of 240 nodes are 0.46 times those of 24**, against 1.7 before.
- **Their write p50 is 1.07 to 1.08 times, which misses the target.** It was 1.15 in release 0.5. The nodes of such a `logkv up` handle events every 3.75 ms, which a write meets twice, and the data trunk adds about 3 ms (estimated).
- **Idle, the target was missed by 3%.** The data trunk's pings then went from 10 to 5 a second, which should save 240 packets/s. That was not measured again.
- **The sequencer's CPU time still grows with the nodes**, since each has its own tasks for marks and barriers. Relays remove only the system calls.

The whole peak does not fit on one machine with 500 processes, so it was approached twice. Neither run had a real bucket's stripes, whose packets come on top.

| Run | The sequencer's packets/s to nodes | Its cores |
|---|---|---|
| 64 nodes with 2 relays and 0.128 of the peak, with a horizon of 20 ms, on 12 saturated cores | 2,340, so about 18,700 with 16 relays | 0.76 |
| The example `sequencer_load`, at optimization level 1: 500 stand-ins, 120,000 writes/s of 1 KiB, and constant reads | 18,100 | 2.7 |
| The same with values of 100 bytes | 11,950 | 2.4 |
| The same without relays | 160,500 | 3.2 |
| The same with 12 stand-ins | 13,900 | 0.9 |

The stand-ins' threads were saturated, which lowers the rate of renewals. The trunks' write intervals bound the rate at about 2,000 for each relay, or 32,000 (estimated).

### A cold restart, and the fast log

These ran on 12 cores of a busy machine. `--relay-group-size 1000` turns the relays off. No run had a violation.

| | With relays, two runs | Without, one run |
|---|---|---|
| `cold_restart.toml` with 90 nodes, `--multiple 0.15 --keys 150000 --watches 8000`: failed gets; watches that failed to open | 8 and 0; none | 0.6%; 9% |
| Its get p99 over the whole run; the p99 of the watches' catch-up | 9.8 and 8.0 s; 14.7 and 10.5 s | 13.2 s; 16.6 s |
| The fast log with 64 nodes and 3,000 writes and gets a second: write p50; get p50 | 39 and 30 ms; 16 and 9 ms | 26 ms; 6 ms |

So that restart misses its limit of 9.5 s for the watches either way. The cause of its slow gets was not traced.

### Single changes

| Change | Gain |
|---|---|
| One link for each member instead of one for each traffic class, with the ping in the heartbeat's packet | Packets between 240 idle nodes fell from 44,000 to 19,600 a second, which is about what the nodes used to send to the sequencer |
| The poll for size tasks is deferrable | With 90 idle nodes, 490 packets/s instead of 580 |
| A node of a large `logkv up` no longer coalesces the wakes of its control thread | With 90 nodes on 12 cores, a write p50 of 198 and 200 ms instead of 200 and 206, and a get p50 of 8 and 9 ms instead of 11 and 13, at the same CPU time |
| A relay coalesces no wakes | Not measured alone |

With those 90 nodes and 3,750 writes and gets a second, 3b5b586c had 27,800 packets/s and a write p50 of 202 ms, against 6,200 to 6,600 now. The nodes use 5.0 to 5.7 cores instead of 4.7.

## What failed

- **Timing beside compilers.** With other work on the same cores, 240 nodes had a get p50 of 58 to 506 ms, and even 24 direct ones up to 94. Up to half of the members changed their relay in 9 s. No request failed. A change costs about ten packets for each connection.
  With 240 nodes on only 12 cores, relays are slower than direct connections: a get p50 of 58 and 83 ms against 38, since each hop waits for a core.
- **A sequencer that was cut off from some nodes, but not from their relays,** kept those nodes and so its epoch, and the others lost their shards. A check of each member's own path was first rejected for its packets.
  At a constant 100 checks a second it costs about 300 packets. Two more causes then showed: such a member's notice of its timeout arrived 0.7 s before the silence of the others did, or was dropped with its link.
  Either way the placement saw only some of the nodes leave, and replaced them just before the handoff.
- The example `sequencer_load` had not started an epoch for some time, since its bucket discarded the segments that the checks of the log's end need.

## The other rules for large clusters

| Rule | Outcome |
|---|---|
| Commits, segments, feed updates, horizons and heartbeats are spaced by the node count | Removed |
| A node's small writes are spaced by the node count | Kept for its own socket only. It bounds the packets in format 5, and while many members have no relay |
| Barriers at a horizon's end wait for the renewal; strained replicas report less often; views are published less often | Kept. They save the sequencer's CPU time and bytes, which relays do not |
| Silence timeouts grow by 5 ms for each node | Kept. A congested link had round trips of 700 ms, and lost nodes even so. It delays the detection of a paused process by 2.5 s with 500 nodes |

[500-nodes.md](500-nodes.md) has the runs on separate machines, and what they changed.
