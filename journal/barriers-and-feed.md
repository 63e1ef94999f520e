# The sequencer's write path, feed and barriers

All figures are from `cargo run --release -p logkv-sequencer --example sequencer_load`: a sequencer on 4 threads, protocol-level stand-in
nodes over loopback TCP, and a bucket that discards segments after 100 to 200 ms, so HTTP is not included. The machine was shared, at
load averages of 30 to 90 on 32 cores. Counts are reliable; latencies and rates are not. Runs last 3 or 4 s and use
`MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=-1`.

## The write path

The targets are 1 million writes/s of 100 B and 500,000 of 1 KiB, with two replicas. The first version missed both, with only
1.3 cores busy. Every connection took the appender's lock and built segments under it, and so did every subscription. A third of the
CPU time went to parking and waking threads, and commits and replies starved: about 300 socket writes/s.

Alternating runs, before and after:

| Workload | Version | Writes/s | p99 | CPU per write |
|---|---|---|---|---|
| 1,000,000/s of 100 B | Before | 502k, 467k, 233k | 2.9, 3.3, 4.0 s | 2.2, 2.7, 3.8 µs |
| | After | 983k, 996k, 994k | 253, 253, 422 ms | 1.2, 1.3, 1.2 µs |
| 500,000/s of 1 KiB | Before | 166k, 202k, 99k | 4.4, 3.9, 5.8 s | 6.1, 5.5, 10.1 µs |
| | After | 504k, 330k, 509k | 267, 1,779, 290 ms | 2.9, 3.2, 2.7 µs |

One further run of the first workload had a p99 of 212 ms. The steps, in single runs of that workload:

| Change | CPU per write | Allocations per write |
|---|---|---|
| First version | 2.15-2.45 µs | 0.17-0.27 |
| One task feeds the appender; upload tasks copy; subscriptions read a snapshot; smaller request table | 1.41 µs | 0.033 |
| Connections summarize each record, so the appender never touches its bytes | 1.28 µs | 0.031 |
| The appender takes up to 4,096 writes per turn | 1.22 µs | 0.035 |

The last step matters with many nodes. With one message per turn, the appender waited behind every barrier task, and 500 nodes got 7,600
of 30,000 writes/s through.

A value is copied twice on its way in and into the segment (the socket read and the assembly), and then once by the kernel for each
replica and for the upload. It is hashed once.

A wrong guess: half of the first profile was `memmove`, which looked like a copy to remove. It was page faults on the virtual machine's
host. The first touch of a huge page ran at 240-310 MB/s, of small pages at 1.1-1.3 GB/s, and a second touch at over 12 GB/s. A queue
that grows needs fresh memory, which slows its consumer, so overload fed itself. The example now ramps its load up.

## The feed

| Fan-out at 500 nodes | Bytes out per byte in |
|---|---|
| 16 shards, each on 32 nodes | 30.8 |
| Shards split with the node count: 128, each on 4 nodes (chosen) | 3.8-4.0 |

Forwarding between replicas, and not returning a payload to the node that sent it, could bring 2.0 down to 1.0 for two replicas.
Neither was built. Nodes do not keep slices on disk either: after a restart they get the tail from the sequencer's cache.

A commit mark goes to every subscription, so without any barrier 500 nodes cost 62,000 socket writes/s and 1.7 cores.

## Cluster size

30,000 writes/s of 1 KiB, and every node always waiting for a barrier:

| Nodes | Shards | Load average | Barriers/s | Socket reads/s | Socket writes/s | Cores | Bytes out per byte in |
|---|---|---|---|---|---|---|---|
| 10 | 16 | 87 | 33,000 | 42,000 | 37,000 | 0.9 | 2.0 |
| 100 | 32 | 77 | 87,000 | 115,000 | 104,000 | 2.3 | 3.8 |
| 500 | 128 | 43 | 108,000 | 140,000 | 160,000 | 3.7 | 3.8 |
| 500 | 128 | 69 | 26,000 | 49,000 | 56,000 | 1.5 | 3.8 |
| 1,000 | 256 | 62 | 21,000 | 45,000 | 50,000 | 1.3 | 4.0 |

The last two rows were starved of CPU by other work. The third gives the cost: about 18 µs per barrier above the 1.7 cores of the feed,
with 62% of all time in the kernel, which on loopback includes the receiver's TCP path. Its barrier p50 was 3.8 ms and its p99 18 ms.
The default pacing of 200,000 barriers/s would add about 3.7 cores to the feed's (extrapolated).

## Delivering barriers at 500 nodes

One run each, at load averages of 67 to 74:

| Delivery | Barriers/s | p50 | p99 | Sequencer cores | Relay cores |
|---|---|---|---|---|---|
| Direct, unpaced | 33,000 | 11.5 ms | 61 ms | 1.52 | |
| Direct, paced to 200,000/s (default) | 26,000 | 12.9 ms | 101 ms | 1.45 | |
| Direct, paced to 50,000/s | 27,000 | 15.6 ms | 64 ms | 1.57 | |
| Through 4 relays | 18,000 | 25.4 ms | 85 ms | 1.14 | 0.32 |

The machine, not the pacing, limited all of them, so the three direct rows are one result. Relays moved the cost without lowering it
(also 18 µs per barrier) and doubled the median, since a read waits for two hops and for the relay's barrier in flight. Barriers stay
direct. The relay remains in the example; repeat the comparison on separate machines before a cluster exceeds 500 nodes.

Pushing the committed txid without a request was rejected: it is correct only if each commit waits for every node.

## Reading without a sequencer

A node can find the durable end of the log in the bucket. Treating that as a commit mark was the obvious design, and is wrong: a
sequencer that the node cannot reach may not have committed the segment yet, so a watch could deliver a change that a later latest read
does not see. Such slices are marked *durable* instead, serve only requests that name a txid, and are reloaded when a sequencer is back.
The fallback starts on demand after 2 s, or 8 s while a sequencer process is reachable, so that 500 nodes do not starve its recovery.

## After pacing the feed

One run of 3 s each, at load averages of 18 to 28, with the load of "Cluster size" and all of the sequencer on 4 threads:

| Stand-in nodes | Cores (of 4 threads) | Barriers/s | Barrier p50 / p99, ms | Socket reads, writes/s | Bytes out per byte in | Write p99, ms |
|---|---|---|---|---|---|---|
| 10 | 0.7 | 21,000 | 0.2 / 5.2 | 28,000, 24,000 | 2.0 | 226 |
| 100 | 3.3 | 149,000 | 0.6 / 2.0 | 174,000, 161,000 | 1.9 | 210 |
| 500 | 3.9 | 132,000 | 3.5 / 11 | 165,000, 169,000 | 2.0 | 228 |
| 1,000 | 3.9 | 102,000 | 6.7 / 35 | 140,000, 143,000 | 3.9 | 285 |
| 500, barriers through 4 relays | 2.0, and 2.2 in the relays | 136,000 | 3.6 / 6.5 | 38,000, 45,000 | 2.0 | 219 |

From 500 nodes the 4 threads are saturated. On this quieter machine relays no longer double the median: they halve the sequencer's load and
lower the p99, at a similar total cost. They are the next step for a cluster whose nodes all read constantly, and are not in the product.
