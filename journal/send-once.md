# Sending each write once

## Problem

The sequencer sent each write to the bucket and to both replicas: 3.05 bytes out for each byte in. On separate machines that filled its link at
multiple 1, and every latest read waited behind it.

## The links

Machines as in [separate-machines.md](separate-machines.md): 14 nodes and a sequencer with 8 cores each, 6 bucket stripes and 10 to 16 generators, with 1 million keys
and `--tick 5ms`. The limits are earlier tests with plain sockets; the loads are interface counters at multiple 1 with 1 KiB values.

| Link | Limit | Load before | Load now |
|---|---|---|---|
| Sequencer, bytes out | 700-840 MB/s while it only sends | 410 MB/s needed, 348 reached | 150 MB/s |
| Sequencer, packets out | 23,000-46,000/s | 10,000/s | 11,000/s; 40,000/s with 500 nodes |
| A node, bytes out | As the sequencer's | 66-181 MB/s | 66-217 MB/s |
| The largest tenant's node to its generator | 130-440 MB/s for a pair | About 65 MB/s, and the replay | The same |

Plain TCP at the new byte rates gave a round trip to the sequencer of 2.2 / 5.6 ms (p50 / p99). **The hosts were oversubscribed.** In that control, two of the 14 nodes
lost over 40% of their time to steal, and a round trip through one of them had a p99 of 91 ms, against 10 ms through a good one. Fifteen such machines were dropped, but steal
moved between machines within minutes. So byte counts below are reliable, and latencies are single runs on a changing background.

## Options

| Option | Bytes out per byte in | |
|---|---|---|
| Send a slice to one replica, which forwards it | 2.05 (computed) | Not built |
| Send each segment to the standby, which feeds the nodes | 2.05 (computed) | Not built: it also moves the limit instead of removing it |
| **The node that takes a write passes it to the other replicas, and the feed carries the order** | 1.11 with 1 KiB values, 1.30 with 256 B | Chosen |

The rest above 1 is a write's 52 bytes in the segment header, the same again to the standby, about 17 for its acknowledgement and 6 in each order.

Three details decided the design:

- **A write is named by its node and a counter**, not by its checksum. XXH3 is not collision resistant, so a tenant could have made a replica assemble other bytes than the log holds.
  The sum of the checksums is still compared.
- **No timeout judges a peer.** A missing write has until its commit mark, an upload later. The node then restarts its subscription, which is the existing catch-up path. A first
  sketch waited 40 ms and fetched single records, which needed a constant and a second repair protocol.
- **A node connects only to the nodes with which it has a shard in common.** With a load balancer in front of 500 nodes, sharing every write would need 250,000 connections. Writes that reach a
  node without a route to all their replicas therefore still cost 3 bytes. Both client libraries send writes to a replica.

## Results

Multiple 1 with 1 KiB values for 30 s, on the same machines, one after the other. The new runs also have [read horizons](read-horizons.md).

| | Bytes out per byte in | Probe of the sequencer, p99 | Writes accepted | Write p50 / p99 | Get p50 / p99 | Get p99, least active half |
|---|---|---|---|---|---|---|
| New | 1.19 | 22 ms | 99.3% | 243 / 741 ms | 8.8 / 377 ms | 134 ms |
| New, with CUBIC instead of BBR | 1.16 | 45 ms | 98.9% | 238 / 827 ms | 8.6 / 545 ms | 99 ms |
| a88f8ca | 2.77 | 172 ms | 80.2% | 2,802 / 4,915 ms | 92 / 1,278 ms | 1,147 ms |

The [measured hedge delay](commit-hedging.md#a-measured-delay) then took the ratio to 1.11. With the sequencer on a machine without steal:

| Load | Bytes out per byte in | Success: writes, gets | Write p50 / p99 | Get p50 / p99 | Probe over two hops, p99 |
|---|---|---|---|---|---|
| Multiple 1, 256 B, a88f8ca | 3.19 | 100%, 100% | 204 / 311 ms | 12 / 103 ms | 16 ms |
| Multiple 1, 256 B | 1.30 | 100%, 100% | 216 / 311 ms | 7.3 / 68 ms | 27 ms |
| Multiple 1, 1 KiB, without the replay | 1.11 | 100%, 100% | 225 / 369 ms | 8.9 / 74 ms | 30 ms |
| Multiple 1, 1 KiB, for 120 s | 1.11 | 99.7%, 99.6% | 226 / 983 ms | 8.8 / 729 ms | 36 ms |
| Multiple 2, 1 KiB | 1.31 | 99.1%, 99.0% | 258 / 1,229 ms | 21 / 1,147 ms | 70 ms |
| Multiple 4, 256 B | 1.32 | 99.4%, 99.2% | 240 / 2,605 ms | 13 / 2,228 ms | 40 ms |

**The latency and success targets are missed.** The sequencer's link is no longer the cause. Two remain:

1. The largest tenant's reads, watch and replay all cross one pair of machines. In one run its generator had 89% success and a get p99 of 2.7 s, while five others had 100% and 50-66 ms. Its
   reads must spread over its replicas.
2. Single machines stall for 50-110 ms every few seconds, which a plain echo process on them shows too. Half a minute after the last run, with no logkv process, six of eight machines still had an echo p99 of
   68-105 ms, so these machines could not have shown a get p99 of 30 ms. With 256 B values, the seconds without a stall had a get p99 of 16-27 ms (24-36 for a88f8ca).

## What failed

**The repair path fed itself, twice.** Whole slices cost three times the bytes, so any cause of repairs that grows with the link's load keeps the link full.

- During a bulk load, writes waited over 2 s in their node's connection. The replicas had dropped them by then, and a subscription that lagged by 16 segments got whole slices too. The sequencer received 336 MB/s,
  committed 73, and sent 114 of repairs. A node now passes a write on only when it sends it to the sequencer, and orders stay available for 1 s after their commit.
- On rate-limited links (`benchmarks/limited-links`), an upload backlog of over 2 s did the same: 2.4 bytes out per byte in, and 81-85% of the writes accepted. A replica now keeps a write for as long as
  the sequencer may queue it, within 256 MiB.

Both causes were inferred from counters and the code, and neither overload was repeated after its fix. The runs at multiples 2 and 4 predate the second fix; repairs were 13% and 2% of their bytes.

A wrong guess: BBR lowers its window to 4 packets for 200 ms every 10 s, which looked like the cause of the p99. CUBIC was no better.

## What became unnecessary

| Mechanism | Outcome |
|---|---|
| The adaptive message interval | Deleted. It delayed every barrier by up to 100 ms at 500 nodes. Commits and writes are now spaced by 0.1 ms for each node, and barriers not at all: get p99 346 ms before, 118 ms after, both without horizons |
| The log's rules for more than 48 nodes | Deleted. The feed's budget, heartbeats and silence timeouts follow one rule at every size |
| Gateways, and waiting for a replica | Kept. With 500 nodes and clients that pick nodes at random, get p99 was 1.8 s with both and 11.5 s without, with 0.9% failures. At 25 nodes on each machine, both runs exceeded those machines' packet rates |

## With balanced reads

One run of 30 s on separate machines, at multiple 1 with 1 million keys and 14 generators, after [read balancing](read-balancing.md): every request succeeded. The get p50 and p99 were 6.6 and 33 ms,
and those of writes 232 and 457 ms. It has no control figure and no repetition.
