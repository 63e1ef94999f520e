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
