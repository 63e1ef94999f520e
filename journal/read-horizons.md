# Latest reads without a round trip

## Problem

Every latest read waited for a barrier: one to two round trips on the sequencer's link, or up to 100 ms of spacing with 500 nodes. No promise may weaken, so `read_txid` must stay the
committed txid, and one host's frozen clock must not cause a stale read.

## Options

| Option | |
|---|---|
| Acknowledge a fixed time after the nodes learn of a commit | Rejected on paper: in between, `read_txid` can go back from one node to the next |
| Announce each commit for a later instant, at which all nodes switch | Rejected on paper. It would hide the link's delay entirely, but a node would need a *lower* bound on the sequencer's clock, which a frozen sequencer breaks |
| Commit only at ticks | It needs a ticker, and every tick interrupts the reads, although in-order commits come only about every 33 ms (computed) |
| **A horizon that slides until a segment is durable** | Built and chosen. Reads wait only around real commits, and a store without readers commits at once |
| Barriers at a standby | Built in 2128888 and removed in e6d769c |

## How a horizon stays safe

The sequencer promises that nothing commits before a time on its own clock, within its lease. A barrier's reply gives the node a fact that needs no clock: when its own clock read *n*, the sequencer's read at most *s*.
Adding the elapsed time and 5% gives an upper bound on the sequencer's clock. A frozen sequencer only makes that bound safer, and the node checks the lease as before.

A frozen node would serve stale reads after it resumes, so a second clock must agree. It is the client's. The first design compared a batch's stamp with the last one before the barrier on the same pipeline. With 500 nodes a
client's batches to one node are over 100 ms apart, so that would never have applied. The client instead keeps one bound for all nodes, from the samples that any of them returns. A loose bound costs a barrier, which yields a tight one.

Callers without a stamp (HTTP, unary gRPC and Python) and clients on the node's own host still take a barrier, unless the whole store is on one host.

`sequencer/model/horizons.rs` runs both production state machines through 2,174,366 states without a stale read. Each of its nine rules, when dropped, yields one. In the simulator, removing the wait for the horizon
failed 16 of 16 lease and partition scenarios. Removing the client's clock failed only the one that suspends a node within its horizon.

## Results

Single runs of 30 s on the oversubscribed machines of [send-once.md](send-once.md), in milliseconds. The probe is the p99 of an echo over two hops, beside the run.

`workloads/large_cluster.toml` with 400,000 keys and `--tick 3ms`: 500 single-threaded nodes on 20 machines.

| | Get p50 / p99 | Write p50 / p99 | Probe | Packets/s out: sequencer, standby | Cores of their machines |
|---|---|---|---|---|---|
| a88f8ca | 46 / 346 | 258 / 549 | 11 | 33,000, 500 | 2.9, 0.2 |
| A barrier for each read | 12 / 118 | 270 / 389 | 24 | 42,000, 500 | 3.2, 0.1 |
| Barriers at the standby | 9.3 / 36 | 266 / 403 | 12 | 29,000, 26,000 | 2.9, 2.1 |
| Horizon of 50 ms | 8.1 / 56 | 274 / 381 | 12 | 40,000, 500 | 3.3, 0.1 |
| The same again | 7.1 / 53 | 272 / 375 | 18 | 40,000, 500 | 3.4, 0.1 |
| 1,000 nodes, horizon of 100 ms | 13 / 1,286 | 381 / 1,229 | 19 | 51,000, 500 | 3.7, 0.2 |

In most seconds, horizons and the standby both had a get p99 of 25-37 ms; five or six seconds with 70-140 ms decided the horizon's totals. The first 9 s with 1,000 nodes had a p99 near 1 s or above, and the others 48-399 ms; the cause was not found.

The peak mix at multiple 1 with 1 KiB values on 14 nodes. The largest tenant was overloaded in the runs with a horizon, and not in the other, so this compares the least active half:

| | Get p50 (all) | Get p99 | Write p50 (all) | Write p99 | Probe |
|---|---|---|---|---|---|
| Barriers at the standby | 12.7 | 47 | 214 | 293 | 18 |
| Horizon of 20 ms | 8.3 | 94 | 226 | 340 | 42 |
| The same, without pacing | 8.5 | 89 | 225 | 334 | 21 |

## The choice

The horizon has the lower median, by about a round trip, and adds 11 ms to a write. **The standby had the lower p99 in both comparisons**, in one run each, while the probe varied by a factor of two between runs.
That is too little evidence either way, and the comparison should be repeated on quiet machines. The horizon is the default for reasons that do not depend on it:

- With barriers at the standby, a standby that dies or pauses stops every commit for its lease, and its reads until they move. A rolling restart would do that twice. This follows from the protocol; failover was not timed.
- The standby's gain is its idle link, so there is none on one machine, where horizons remove most barriers and their wakeups.
- It takes a second machine's packets and two more cores at 500 nodes.

A horizon does not hide a stall of the link: the reads at each commit still wait for one message. `--read-horizon 0s` turns horizons off, for stores whose writes matter more.
