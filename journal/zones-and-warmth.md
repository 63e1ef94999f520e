# Placement when a replica takes minutes to load

Status: partly built; [What is built](#what-is-built) has the boundary. The figures are of release 0.3, with the state on disk and links on which a node loads in 3 minutes.

## Problem

| Event | Failed reads | Cause |
|---|---|---|
| Two nodes that share 5 of 16 shards are killed | 822,670, and still 8% after 150 s | Ties are broken by node ID, so nodes form mirrored pairs. Shards without a replica load no sooner than others |
| A rolling restart with 2 s between nodes | 41,070 | A restart counts as a removal, and nobody knows what a disk holds. Readiness ignores warmth |
| Two nodes get SIGTERM 33 s apart | 357,537 | A node exits after 3 s, and status names no missing replica |
| Every node restarts with an empty disk, on five times faster links | 691,090 | Downloads have no order. On slow links they also delay the bucket probe, which excludes nodes and moves their shards |

Placement has a rule for each earlier failure: two replacement delays, a count of absent nodes, a grace after timeouts, the detection of
restart waves, lists of lost nodes, and exclusions. Each guesses what a disk holds and whether a node will return.

## Design

Replace the guesses by facts, and compute the assignment as a pure function of them.

| Fact | Source |
|---|---|
| A node's zone, disk size and read capacity | Its report |
| The bytes of each shard on its disk, assigned or not | Its report, from the cache's catalog, so also after a restart under another URL |
| Whether a replica is warm: pinned files on disk, indexes and hot rows in memory, and a healthy disk | Its report |
| A shard's pinned bytes, requests and disk reads | The replicas' reports |
| Absent nodes, with their zones, shards and the time of their loss | The stored roster, which standbys also hold |
| Drained nodes | A setting in the log, so that it survives failovers and restarts |

The function applies these rules in order:

1. Every shard has a replica on a present node, preferably the one with most of its bytes.
2. A shard's replicas are in different zones, as far as zones exist. A node without a zone is a zone of its own, so there is one code path.
3. An absent node keeps its replicas for about as long as loading them would take, and at least for a restart, while the shard has another warm
   replica. That is the break-even point, and it gives a small store today's few seconds without a second rule. A later replacement must fit in its node's disk.
4. Ties go to the rendezvous hash of shard and URL, which spreads a node's partners.
5. A replica moves only if that lowers the highest utilization, of bytes, disk reads or requests, by a margin. Each node loads one moved replica at a time.
6. A replica that moves or drains serves until its replacement is warm. So no planned action removes the last warm replica.

SIGTERM is then a restart: the node withdraws from the topology and exits, and nothing moves. If it has a shard's last warm replica while another loads, it keeps
serving until that one is warm or it is killed. `logkv node drain` is the removal. `/readyz?warm=true`, `under_replicated` and the rollout use the same reports.

## Loading

Each node has one [download queue](download-queue.md).

Downloads come from the bucket, since a peer in another zone costs about 200 times as much. A plain write needs no replica, so it waits for none.
This depends on the [state layout](state-layout.md): a replica then loads 1.3 instead of up to 4 times its live data, in files that each serve a key range alone.

## Clients

All clients use one rule: among the serving replicas in the client's zone, or else among all, take the one whose contiguous part of the shard has the tenant's hash. Leave
it when it fails, refuses for its disk, or is several times slower than its peer. A watch moves back when the rule's result changes, after a random delay.
The rule is a function without I/O, and every client is tested against one directory of scenarios. With three zones, each zone caches the hot rows of all
tenants, so memory holds a third as many distinct rows. That cost must be measured beside the transfer that it saves.

## Gray failures

See [gray-failures.md](gray-failures.md).

## Rolling upgrades

Each process announces a range of protocol versions, and control messages use format 4's encoding, in which they can gain fields. The feed and the barriers keep their
compact encodings. The log holds the enabled version, and every process sends and stores only that. `logkv upgrade-format` raises it once every connected process and every node of the roster
supports the new one. A process whose range lacks the enabled version refuses to start, and claims no epoch. Until then, a rollback is an ordinary restart.
[rolling-upgrades.md](rolling-upgrades.md) has what was built.

## What is built

| Part | Where | Decision |
|---|---|---|
| Zones in reports, views, topology and status | `NodeReport::zone`, `NodeLocation` | A canonical string, empty for none. `node_urls` stays in the topology beside `nodes`, since clients of 0.3 read it |
| Anti-affinity | `placement/plan` | A shard spans `min(replicas, zones)` zones, and beyond that only load decides. Equal counts for each zone would overload a small zone for no gain |
| The clients' rule | `routing/table.rs`, `_routing.py` | Both run `tests/fixtures/replica-selection.txt`. Python used `hash % count`, and opened its first watch on a seed before it had a topology |
| Problems | `placement/redundancy.rs` | Relative to the connected nodes, so one node or one zone is healthy. A shard without an index is exempt, or every new cluster would start unhealthy |
| Extensible messages | `wire/extensible.rs` | Reports, views, calls, replies and the standbys' updates are MessagePack inside a postcard variant. Barriers share that connection, so a second frame type would have cost more code for the same result |

Findings:

- A replica counted as warm after its download had failed, so a timeout on a slow link would have passed the probe. It now retries a transient error first. A missing or corrupt object still ends the loading.
- With hashed ties, a returning node got back the right number of shards but not the same ones. That had held only by the order of node IDs. A lost node now keeps its claim until the replacement is warm, and wins a tie with it.
- The first version of the problem never appeared on two nodes. It read shard sizes from the placement's copy of the control state, which a manifest's commit does not update.
- MessagePack decodes `Some(None)` as `None`, so the first version ignored the removal of a tenant's limit. Five command-line tests failed; the inner value is now an enum.
- With unequal zones, loads stay far apart permanently. The balancing loop ran once for each integer between them, and now runs once for each load that a node has.
- The tests of a watch's return to its zone failed on a loaded machine: the zone's only replica stayed `slow_node` for a minute after its pause, for a disk delay of a few milliseconds, and watches leave a slow node.
  Why that node's disk delay stays above the others' is unknown. The zone now has two replicas among four nodes, of which at most one is slow. With 12 clusters on 4 cores, 11 of 21 runs failed before, and 0 of 36 after.

`faults/zone_loss.toml` ran twice in a debug build, at multiple 0.003 with 40,000 keys and 200 watches, without a violation or a failed latest read. In the run whose generator
waited for a core 85% of the time, writes stalled for about 20 s and 4.5% failed; the cause is not established. With 37%, no request failed, and each fault took about 1 s.

## What remains

[placement-facts.md](placement-facts.md) describes the pure function and the drains. Known gaps of the part above:

