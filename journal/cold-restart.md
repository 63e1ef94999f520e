# Restarting 500 nodes

## Problem

`workloads/cold_restart.toml` had never reached its restart. [sequencer-link.md](sequencer-link.md) has the sequencer's half. Once the
load phase passed, the cluster collapsed within 5 s of ordinary traffic, before any fault:

1. Reads arrive at random nodes, so each node forwards to hundreds of peers. A request that took 100 ms caused a probe, and a compute
   machine sent 58,000 packets/s for 1,500 reads and 1,500 writes.
2. After 500 ms both replicas counted as failed, and the node loaded the shard itself. Hundreds did so for hundreds of shards. One
   stripe's process reached 15 GB and died, and 6,300 of the sequencer's GETs failed.

## Changes

| Change | Why |
|---|---|
| Above 48 nodes, a node with a sequencer forwards only to replicas | It removes step 2. A node that reaches the sequencer but no replica answers `unavailable` after 10 s |
| It uses one replica of each shard | 256 peers instead of 500 |
| A client's tick grows by 100 ms for each 48 nodes, up to 1 s | It removes step 1. Failover from a paused node then comes from the topology |
| The shard count rounds up: 256 for 500 nodes, not 128 | 2 copies of the feed and of the prefetch, not 4 |
| The placement waits for a wave of restarts, and a node inherits the shards of its URL | The first nodes would get all shards |
| A miss fetches the whole object if requests are scarce, and raises the priority of a queued prefetch | At 8 requests/s, chunks of 256 KiB would use the budget |
| A process earns its burst of 32 requests over 32 s | 500 bursts are three times one prefix's rate |
| The access check starts only after 1 s | Alone, it cut the reads from 26,352 to 23,041, and the throttled ones from 689 to 0 |

Only the last was measured by itself. Routing through a grid, with two hops and about 44 peers, was rejected on paper: it doubles the
messages, which are the scarce resource.

## Results on separate machines

The 500 nodes run on 50 machines with 4 cores, with 8 generators, 6 bucket stripes and `--max-message-rate 5000`. Each row is one run.
Neither checker found a violation in the 64 sampled tenants.

| Nodes | Gets resume | Watches caught up: p99, all | Bucket reads in 10 s, in 60 s | Throttled | Failed requests |
|---|---|---|---|---|---|
| 50 | 0.8 s | 5.9, 8.3 s | 11,175, 13,526 | 0 | 0.12% of writes, throttled |
| 200 | 1.4 s | 8.4, 11.0 s | 5,833, 12,173 | 0 | None |
| 500, before the last change | 1.5 s | 6.6, 15.6 s | 14,804, 26,352 | 689 | 12 |
| 500 | 1.9 s | 6.3, 9.1 s | 11,952, 23,041 | 0 | None |
| 500 and both sequencers | 7.2 s | 11.7, 15.1 s | 22,341, 33,119 | 0 | 0.35% of gets, 34 watches |

- Watches resume 0.5 s after the kill, and their times count from then.
- Each stripe applies the `single-prefix` limit by itself, which is more lenient than one bucket. All stripes together had 6,103 reads
  in the busiest second at 500 nodes, of which 2,500 check the other stripes' labels. With the sequencers restarted, they had 6,551 and
  6,115 in two successive seconds.
- 50 nodes make more reads in the first 10 s than 200. They have 80 requests/s each, so they probably fetch more chunks.
- At 50 nodes, 493 commits took over 2.5 s. One PUT failed; the cause was not found.
- With the sequencers restarted, both read the log's recent headers (8,900 GETs), and the takeover takes 2.4 s. The placement then
  waits 0.5 s for reports and 1 s for the wave, one after the other.
- Latency at 500 nodes misses its limits before the restart too: the median second has a get p99 of 129 ms before and 185 ms after,
  when the watches are open. Each barrier waits for up to 100 ms of pacing.

## One machine

500 nodes start and load their data on a shared 32-core machine, and the bucket has enough file descriptors. The run was stopped after
11 s, before the restart, at a limit of 35 GB of memory. The nodes used 20 cores for 27,000 of 59,000 requests/s, or 735 µs each, and
the single generator thread was 4 s late. A node gets only about 120 requests/s, so nothing is batched.

A run with 50 nodes reached the same limit 12 s after its restart: 19 GiB in the nodes, 7.4 GiB in the bucket's process and 8.7 GiB of
files. Gets had resumed after 1.0 s, with 4,358 bucket reads and none throttled, but only 19% of the watches had caught up when it was
stopped. The machine's load average was 36. No cold restart has run to its end on one machine.

## Second round: one machine, with the defaults

The profile of 500 nodes on 32 cores was flat. A process that wakes finds the caches and the TLB cold, and one wake cost about 90 µs
whatever it did: 23 cores for 260,000 context switches a second. An idle cluster took 6 to 8 cores. Threads, arenas and barriers were
wrong guesses; what counts is the number of wakes and of connections.

| Code, one run each | Connections | Before the restart | After it |
|---|---|---|---|
| Before | 125,000, then 210,000 | 28-30 cores; p99 of 2 s | No get succeeded for 24 s. The bucket stopped answering, and two epochs were lost |
| Adaptive message rate, gateways, one thread, nice 5 | 13,000, then 25,000 | 29 cores; 260,000 switches/s; get p50 100-145 ms | All watches opened, p99 caught up in 11.1 s; 7% of the writes refused |
| And wakes coalesced to 8 ms, nice 10 | 14,000, then 28,000 | 24 cores; 122,000 switches/s; get p50 46 ms | 8.8 s; 2 scans failed |

The changes of one row were not measured separately.

| Change | Why |
|---|---|
| Gateways (`gateway.rs`): 22 nodes forward for the other 478 | Every pair of nodes had up to three HTTP/2 connections, each with heartbeats, for a request every 4 s. A gateway uses 0.15-0.3 cores. The first round rejected a second hop on paper, because it doubles the messages; the connections cost more |
| A node with over two watches or forwarded reads a second for each shard goes directly | It bounds a gateway's load, whatever the traffic behind a load balancer |
| The catch-up from another node is a second multiplexed watch | Each history stream took a connection |
| Watches between nodes have 4 MiB of credit | With 256 KiB and round trips of 100-200 ms, the largest tenant's watch was 25 s late for a minute |
| `up` coalesces wakes, runs the stream pool on the request thread and sets nice 10 (`shared_cores.rs`) | Fewer and cheaper wakes. The bucket and the sequencer get their cores first |
| Shards narrower than 1/64 flush at twice the thresholds | Half the PUTs, and half the reads of the second replica. The price is twice the tail, which a restart sends through the sequencer's link |
| A standby reads 64 headers at once until the holder is active; nodes list the claims once a second | With both sequencers restarted, 1,320 requests (3.5%) were throttled; then none |
| A success restores at least 0.5 requests/s of the budget | At 8 requests/s, steps of 1% took a minute after a throttled request |
| `up` overcommits the disk cache up to 8 times above 96 nodes | The largest tenant's shard outgrew an equal part, 125 MB, after 55 s. Its misses then waited for 8 requests/s, and 1.4% of all scans timed out |
| A restarted sequencer prefetches the tails if the first nodes hold no shard, and the two waits of the placement overlap | The download no longer follows the placement |

What lost: a flag for each cache line of the admission counters, so that their decay reads only the used ones. It still took 0.7-0.9 cores,
against 0.3-0.6, since each line is a TLB miss. Coalescing made every timer late, which kept the counters in use; that lateness is now subtracted.

A node's 8 bucket requests a second remain a limit: a node of a large cluster whose shard does not fit in its cache cannot serve it,
however idle the bucket is.

## The slow commits at 50 nodes

The samples of that run explain the 493 commits over 2.5 s. The nodes prefetch with 80 requests/s each, and five stripes sent their
part in 3 s, at up to 540 MB/s. The sixth ran on a slow machine, which was saturated for 8 s (3.2 of 4 cores, and 0.5 of steal). A sixth of the segments
waited for it, and commits are in order. The sequencer's link carried only 60-160 MB/s meanwhile. It is a limit of that stand-in's machine.

## Results of the second round

One run of 80 s each, with the default message rate. Times count from the kill. No run had a violation.

| Run | Gets resume | Watches caught up: p99, all | Bucket reads | Failed requests |
|---|---|---|---|---|
| One machine | 1.8 s | 9.9, 11.2 s | 14,593 | 526 writes |
| One machine, with the sequencers | 4.8 s | 11.6, 11.8 s | 21,610 | None |
| The same, before the prefetch and the larger cache | 5.7 s | 10.6, 16.7 s | 22,436 | 741 reads |
| Separate machines, 50 nodes | 0.7 s | 8.1, 11.8 s | 13,466 | None |
| 200 nodes | 1.4 s | 6.7, 9.0 s | 7,934 | None |
| 500 nodes | 1.2 s | 7.1, 7.6 s | 15,141 | None |
| 500 nodes, with the sequencers | 6.5 s | 13.0, 15.2 s | 26,832 | 1,649 reads |

- The prefetch made gets resume sooner, but not the watches, which wait for cores.
- At 50 nodes no commit took over 0.5 s this time. Another run at that size missed its start time in the load phase; the cause was not examined.
- Two runs on one machine shared it with compilers or tests. In the worse one the nodes got 12 cores, a third of the watches did not open, and 7% of the gets failed.
- Two further runs at 500 nodes on separate machines lost their generators' reports. They had 15,976 and 26,156 reads. In the second, a sequencer's machine lost
  2.4 cores to steal, one lease probe failed, and 842 of 6,273 commits took over 2.5 s.

## With the request IDs loaded on demand

One run of `cold_restart_all.toml` on one machine, after the change in [deduplication.md](deduplication.md), without a violation:

| | Gets resume | Watches caught up: p99, all | Bucket reads |
|---|---|---|---|
| Before | 4.8 s | 11.6, 11.8 s | 21,610 |
| After | 3.7 s | 12.6, 14.1 s | 15,109 |

The watches still wait for cores: the nodes used 24-25 in those seconds. From 26 s after the restart until the end, the nodes used only 7-11 cores and most
gets timed out, with no takeover. Other work shared the machine, but whether it caused that is not known. The run was not repeated.

## After release 0.3

Release 0.3 made 46,000 bucket reads, mostly the sequencer's [checks of the log](log-checks.md). With 100 nodes and a fifth of the load, those fell from 640 to 340 a second, and all other reads were 5,500 in the whole run.

Why 99% of the watches need 20 s with 500 nodes is not established. With 100 nodes, in one run each:

| | Watches open, p50 | Caught up, p99 | The nodes' CPU in each second after the kill, s |
|---|---|---|---|
| Release 0.2 | 0.9 s | 1.5 s | 4.3, 14.2, 7.6, 7.4, 7.1 |
| Now | 2.1 s | 3.0 s | 4.1, 3.8, 17.4, 11.1, 8.8 |

So the catch-up itself takes under 0.2 s in both. The watches open one nearly idle second later, and the start takes more CPU, which 500 nodes on 32 cores cannot spare.
A wrong guess was the memory pool of forwarded catch-ups, which admits 120 on each node.
