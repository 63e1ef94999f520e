# Sharing the sequencer's link

## Problem

With 500 nodes on separate machines, every epoch ended after 9 s with "a segment upload does not finish", while the sequencer sent
only about 50 MB/s. With 20 nodes at multiple 2, the standby deposed a healthy sequencer.

The first guess was that uploads and their hedges starve each other. A test with plain sockets, on the machines of
[separate-machines.md](separate-machines.md), showed that the feed's connections do most of it. Each row is one run of 3 or 4 s:

| Traffic of one 8-core machine | The uploads' MB/s | Round trip of a small message, p50 / max |
|---|---|---|
| None | | 3 / 6 ms |
| 4 uploads | 377 | 8 / 41 ms |
| 16 uploads | 433 | 25 / 480 ms |
| 100 uploads | 522 | 136 / 560 ms |
| 16 uploads, and 1,000 connections that receive | 197 | 45 / 129 ms |
| 16 uploads, and 500 connections that send | **52** | 141 / 2,281 ms |

Sending on many connections is what hurts; receiving does not. The link also carries only 23,000 to 46,000 small packets a second in
each direction, fewer with more peers.

## Changes

| Change | Mechanism |
|---|---|
| Upload limit (`uploads.rs`) | Uploads start in slot order. The bytes in flight are at most those that finished in the last 400 ms, and at least 32 MiB. The feed gets a segment when its upload starts |
| Hedging | Not before 1.3 times the median upload, or 3 times while uploads wait |
| Commit timeout | 8 s from the last commit, not from the cut |
| Feed budget (`pacing.rs`) | Above 48 subscriptions, bursts of 256 KiB (more while the budget is free; see [placement.md](placement.md#splits-under-load)) come from a budget of 16 MiB and return to it when the node confirms them |
| Heartbeats | Their own connection, on the request threads. The standby's timeout is 8 times the longest recent delay, from 400 ms to 1 s |
| Lease probes | Their own connections and thread |
| View changes | Only the nodes and routes that differ. A whole view was a burst of about 16 MB at 500 nodes |
| Silence timeouts | Longer by 5 ms for each node above 48. A paused sequencer of 500 nodes therefore costs about 2 s more (estimated) |
| `--max-message-rate` | Spaces barriers, writes, acknowledgements and feed updates by the node count divided by the rate |

They were measured in groups, one run each, so the gain of each alone is not known:

| Code | 500 nodes |
|---|---|
| Before | 14 epochs in 140 s; the load phase failed |
| The first six, with a budget of 8 MiB | The load phase took about 15 s. The run then collapsed on the nodes' side ([cold-restart.md](cold-restart.md)), and a stripe's process died |
| With the nodes' side fixed | One epoch, but 3,149 control connections timed out, some while idle, and 6% of gets succeeded |
| With view changes and longer timeouts | 5 timed out. The sequencer's machine lost over a core to steal, and the load phase missed its start time |
| On another machine, with `--max-message-rate 5000` | None timed out, and the restart recovered |
| The same, with the default rate | One epoch and 40,000 packets/s each way. One generator's progress lines showed about 60% of its gets completing; no report was collected |

With 8 to 24 nodes and a standby, no run had a takeover, up to 675 MB/s out. Before, 1 KiB writes levelled at 380 MB/s.

## What lost

- **A horizon of twice the lowest recent latency, without a bound.** On a saturated link that latency grows with the limit: in the
  test's model, uploads took 2.6 s. The horizon is now at most 1 s.
- **A horizon of 320 ms** reached 73% of a fast link in that model, and 400 ms reaches 79%. The model's uploads finish together, which
  is the worst case.
- **A runtime for urgent tasks, with sockets that move to it.** It worked, and was replaced by the request and stream pools of
  [thread-pools.md](thread-pools.md) before it was committed.
- **Credits for the connections that carry writes** were not built, since receiving does little harm.

## An adaptive message rate

`--max-message-rate 5000` was needed on separate machines, and would have added 100 ms to every read of a fast network. It is gone.
Each heartbeat now reports by how much the previous round trip exceeded the connection's shortest. The sequencer averages that over
250 ms, and returns a message interval of 8 times the excess over 2 ms (`message_rate.rs`). The interval rises at once, falls by 5% in
each window, and is at most 0.2 ms for each node, which is the old setting. Below 1 ms it is 0, so up to 4 nodes are never paced.

| Cluster on separate machines | Interval | Sequencer's packets/s in, out |
|---|---|---|
| 500 nodes under the cold restart's load | 50-100 ms | 36,000-42,000, 30,000-38,000 |
| 500 idle nodes | 29-100 ms | 9,000, 6,000 |
| 24 nodes at multiple 3 | 4.8 ms, the bound | 11,000, 13,000 |
| 14 nodes at multiple 4 | 2.8 ms, the bound | 11,000, 13,000 |

The idle row is a fault: the mean follows single stalls of a machine or its tunnel. It delays only a message that follows another of its
kind within the interval. The minimum of several windows would ignore such stalls, and react a second later; it was not tried.

Each node pacing itself by its own round trip was rejected on paper: a node has 1 to 5 samples a second, and cannot pace the feed.

## A deadlock in the feed

After an overloaded 500-node run lost its sequencer, the feed never advanced again, and about 180 indexers repeated a flush that "does
not match the log" every 6 s. That looked like a wrong tail, but the indexers only had an old manifest, since their feed had stopped.
Subscriptions share the read of a missing segment, and each polled its reads inside a `buffered` stream. One that waited for the budget
stopped polling, while the holders of the budget waited for its read. Each miss now has a task. The cause was found by reading the
code; that run's logs were not kept.

## Left

A node with one connection for barriers, writes and the feed would need about a third of the packets (estimated).
