# Placing shards on nodes

## Problem

Nodes join and leave freely. Each shard needs two warm replicas, few should move, a hot shard needs more, and every node should hold one.

## Options

| Option | Why not |
|---|---|
| Rendezvous hashing | No state, but 32 replicas on a few nodes come out uneven, and it knows neither load nor warmth |
| The assignment in the log | Every join would be a commit, for state that affects only speed |
| **In the sequencer's memory, adopted from the nodes' reports after a takeover** | Chosen. Only the indexer is in the log, because it needs fencing |

These were compared on paper.

## What went wrong first

- A new sequencer's first view had no assignments until the nodes had reported. Nodes would have stopped routing and dropped replicas on
  every takeover. A view now says whether it has a placement, and nodes keep their routes until it does. Using an empty node list as that
  signal made the last node's drain wait for good.
- A replica was dropped only when all replicas of its shard were warm. When hundreds of nodes start together, the first few would have
  loaded the whole store. A cold replica now leaves at once, and a warm one when its replacements are warm.
- Moving any replica that evened out two nodes also moved shards between old nodes when one joined. Taking from the most loaded nodes
  first fixed it: an eighth node gets 4 of 32 replicas, and nothing else moves.
- With 16 shards, one replica on each of 500 nodes meant 30.8 bytes of feed per byte written. Shards now split until there are at least
  half as many as `nodes / replicas`, up to 256, which gives 3.8 to 4.0. Shards are never merged, so a cluster that shrinks keeps them.

## Nodes that time out

At first a node lost its shards the moment it timed out. After an 8 s partition from all nodes, the first to reconnect got every
shard cold, and a run on separate hosts had 25 s more of failures and about 200 indexer generations in 3 minutes. The placement now
stays as it is for 250 ms after a timeout, for as long as no node is connected, and for up to 2 s after the first reconnects. A new
sequencer's 500 ms wait starts at the first report. Keeping every lost node's shards for seconds was rejected: it would delay the
common case, one failed node.

A node that reaches no sequencer still answers a client's probes, so its requests waited for the whole partition (9.6 s). The Rust
client now resends the pending requests of a node that leaves the topology. That alone failed in the simulator for one seed of four. Only
other nodes report the change, so a request that is 1 s old now makes the client fetch the topology from another node.

A third of the nodes cut off made another run out of file descriptors. The likely cause is that each watch that caught up from a peer
opened a connection. At most 64 now do so at once, and each for 4 MiB, so that a watch that is not read holds no permit.

## Load

A replica weighs 1, or its multiple of the mean read rate, rounded down. Exact rates were rejected, since their noise would move
replicas all the time, and each move downloads a shard. A shard gains a replica for each 250,000 reads/s, and loses it below half of
that. In the test, a shard at 1.2 million reads/s has 5 serving replicas within 5 s. Write rates are not weighed.

## The request budget

The nodes divide 4,000 bucket requests/s evenly, which leaves 1,500 of one prefix's 5,500 reads/s to the sequencers. A node has 200
until it knows the cluster's size. Retries and hedges are charged too. Requests wait in one queue per priority: at first every waiter
polled for a token with a timer of its own, which at 8 requests/s means up to 512 wake-ups per token and no order.

## Waves of restarts

When more than an eighth of over 8 nodes join or leave, the placement waits until none has for 2 ms per node, and for at most 10 ms per
node. A node at the URL of a lost one inherits its replicas. The shard count for many nodes now rounds up instead of down, which gives 2
bytes of feed per byte up to 512 nodes. [cold-restart.md](cold-restart.md) has the measurements.

## Splits under load

`workloads/faults/split.toml` splits 18 to 20 shards in 120 s at multiple 1. No request failed in any run. Each row is one run on a shared machine.

| Version | Get p99.9 in a second with a split | Get p99 / p99.9 of the run, ms |
|---|---|---|
| Before | 0.4-1.1 s for the first eight splits, then up to 6.5 s | 213 / 3,523 |
| A new shard is served by its parent's replicas until one is warm | The same | 159 / 3,359 |
| **Also larger bursts for an uncontended catch-up** | Mostly 0.5-1.5 s, at most 3.5 s | 43 / 1,368 |

The first guess was that balancing moved a new shard to a node without its layers, which then served it at once. The code allowed that, so the change stays, but it gained nothing measurable.
The long stalls began at 25 shards, which is where the feed starts to pace its subscriptions ([sequencer-link.md](sequencer-link.md)): a new shard's tail then took a round trip for each 256 KiB.

The rest came from both halves getting their manifest and their tail again before they served.

| Option | Verdict |
|---|---|
| Hand the halves the parent's tail in place | Not built. The tail, the rows and the watches would each need a way to divide |
| **The feed continues the parent's range, and its replica serves each half until that has caught up** | Chosen. It costs a second copy of the tail for those seconds, and falls back to waiting if the parent lags or loses its connection |

In the simulator, the slowest get around splits takes 4 ms, and 148 ms without the parent. One run of 28 s at multiple 1, with 600,000 keys and
`--split-size 70MiB`, had a get p99.9 of at most 34 ms in any second, and its slowest get took 237 ms. Its shards were a quarter of the size of those above. Its log was not kept; the same writes on a busy machine caused 11 splits.
By default a shard splits once for each 8 GiB that it grows.
