# The placement as a function of facts

[zones-and-warmth.md](zones-and-warmth.md) has the problem and the first design. This entry has what was built, and where it differs.

## Structure

`placement/state` collects facts from the reports, the roster and the log's drains. `placement/plan` maps them to the next assignment, with no clock and no other state.
The text files in `state/scenarios` run both against model nodes with slow links. They replace the two replacement delays, the count of absent nodes, the lists of lost nodes and the exclusions.
Three waits, for reconnections, losses and waves, became one debounce: no fact says that a node is about to connect.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who decides that a node may exit | The sequencer, one node after the other within a plan | The node, from its view. Two nodes would each see the other as warm |
| How long a stopped node is awaited | As long as its bytes take at 2 MB/s, from 5 s to 10 minutes | The measured rate, as for a failure. An announced exit is nearly always a restart, and on a fast link one of 10 s would move shards |
| What a new process gets | The replicas of one absent node of its zone, and the shards on its disk | Balancing alone. It takes a share from every node, and the absent node's shards move again later |
| When several stopping nodes are a shutdown | When no node runs and none has left in the last 15 s | Waiting for every absent node, which makes a shutdown one node at a time last 10 minutes |
| What is balanced | The sum of the squares of each node's bytes, reads and disk reads, as multiples of their means | The highest utilization. One large tenant fixes that maximum, and no other move then counts as a gain |
| Rates | Averaged over a minute, and over 30 while nodes restart. Low rates hardly count | Current rates. A restarted node's cold memory would move its shards |
| Pace | Replacements start at once. Other moves start one at a time for each target | All at once. A change of the nodes then finds every load half done |
| A node or a drain that arrives seconds after a plan | Loads below a quarter are planned again | Keeping them, which makes the order of "start the new node" and "drain the old one" cost a shard |
| A full disk | It refuses a replica while a node is missing or draining | Always. A cluster whose caches are too small by design would lose its second replicas for good |
| Drains | By URL, in the settings, until a day after the node has gone | Permanently. A later node at a reused address would stay empty |
| `/readyz?warm=true` | It stays 200 once it has been | A second probe |

## What the scenarios found

- The limit on the first node of a returning zone was missing from the balancing step, which gave it 840 MB where its share was 720.
- With paced moves, the node that had its share was the only idle target, took more, and passed it on later: 1.203 times the necessary downloads. It now waits for its zone's emptier nodes.
- One of 200 random sequences lost a last warm replica. With only drained nodes working, the replacement went to a node without the bucket, and was then removed as surplus.
- Every node's first report had been an empty default, without its zone. A node now reports first when it has a view, and is ready only once it is placed.

## What the simulator and an independent model test found

- A move's margin was in proportion to the shard's own bytes, so a few bytes elsewhere moved an empty shard. It is now the same for all.
- A draining node lost its replicas at any disconnection, and took none back. A pause of 2 s failed 641 reads with one replica, and a restart of all nodes 4,167 with two. It now serves again what its disk has.
- When the nodes got SIGTERM 0.3 s apart, each exit made the next wait for a restart, for 39 s in all. The wait now counts from the last running node.

## Measurements

With 1,002 nodes and 4,096 shards, on a host with a load average near 100, collecting the facts took 7 to 30 ms in most passes, a plan 5 to 20 ms, and applying it about 3 ms. A pass runs every 1.1 s at that size. Only the plan runs without the lock that commits need.

Two runs of `benchmarks/zones` at scale 0.25, with 2 replicas and a load time of 30 s, shared a host with a load average of 80 to 600. Their latencies and refusals measure that host. Neither had a wrong answer.

| Phase | Debug build, overloaded before the first phase | Optimized build |
|---|---|---|
| Rolling restart: replicas moved; downloads over the replicas' bytes; failed requests | 0; 0.52; 79,526 | 0; 0.004; 0 |
| A zone's loss and return: replicas moved; failed requests | 0; 14,998 | 0; 826 |
| Replacement: downloads over the replicas' live bytes; failed requests | 1.41; 25,061 | 1.46, with 38 replicas loaded for 32; 22,397 |

In the first run, nodes had up to four replicas that only a request had opened, and each prefetched its whole shard. Those now prefetch nothing unless the state fits in memory.
In the second, old copies drew shards to nodes that were drained next. A new node now takes precedence. Neither change has been measured.

## Limits

- A tenant is never split, so the nodes of a shard with half of the data hold more than the others, even with no other shard.
- A drain needs `--replicas` other nodes, even in a cluster that had fewer.
- A shard's disk reads are its node's, divided by the requests.
- A takeover starts the averages again from one sample, and drops extra replicas.
- After a restart of every sequencer, nothing says which shards an absent node had, so they are replaced at once. It takes them back when it returns.
