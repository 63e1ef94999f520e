# Fencing and takeover

## Problem

A sequencer may be paused for any time with dozens of uploads in flight. Its successor assigns the same txids. Nothing that the old
one does afterwards may be acknowledged or read, and the only primitive is the bucket's create-if-absent.

## Options

| Option | Why not |
|---|---|
| One slot sequence for all sequencers; the successor writes its own segment into the next slot | With pipelined uploads, a late segment of the predecessor lands *after* the successor's, and every reader must skip it |
| A manifest that is replaced by compare-and-swap on each commit | A second PUT per commit: 150 ms more on every write |
| A time lease alone | A pause longer than the lease breaks it |
| **A slot sequence per epoch, ended by a seal** | Chosen. A commit is one PUT, and a late upload either hits the seal or is beyond it |

These were compared on paper; only the last was built.

Seals go out in parallel rounds of 4, 64 and 512. The last is above the upload window of 384, so sealing outruns a live predecessor.

## The model check

`sequencer/model/fencing.rs` runs three sequencers with 3, 2 and 1 segments through every interleaving of their bucket requests,
lost responses included: 410,347 states, no violation. The commit order and the seal search are the production structs. The
takeover's listing and the deletion are async code, which the model mirrors; running that code by replaying recorded responses was
rejected, because its state would be the whole history of responses.

| Dropped rule | Shortest failing run | Steps |
|---|---|---|
| Create-if-absent | The seal overwrites an acknowledged segment | 8 |
| Commit in order | Slot 2 is acknowledged, and slot 0 is sealed | 8 |
| Seal the predecessor | It commits after the successor's listing | 8 |
| End at the lowest seal | Two successors disagree on the end | 12 |
| Seal epochs that look empty | The skipped claimant commits later | 12 |
| List checkpoints after the claim | The seal wins a deleted slot | 10 |
| Keep seals | The paused predecessor wins the slot again | 10 |
| Delete only below a checkpoint | Recovery needs a deleted segment | 8 |
| Probe after the checkpoint | The seal wins a slot that was deleted after the successor's listing | 10 |

Writing the model exposed a bug that 41 scenario tests had missed. A claimant that was paused across a later takeover could load its
*successor's* checkpoint, and seal the live epoch at that position. It lost no data, but deposed a healthy sequencer. The first test
for it passed without the fix, because the claimant's own probe ended its term first; the test now fails those probes.

## Time to resume writes

The longest gap between acknowledgements, on virtual time with S3's latencies, 20 seeds each (`cargo test -p logkv-sequencer --test log
latency -- --nocapture`):

| Event | Median | Maximum |
|---|---|---|
| Kill | 751 ms | 818 ms |
| Pause | 1,155 ms | 1,318 ms |
| Handoff, standby released after the drain | 894 ms | 1,049 ms |
| Handoff, standby released at the start of the drain (chosen) | 709 ms | 1,047 ms |

A planned handoff that was slower than a kill was the wrong guess here: draining first seemed the clean order, but the claim and the
lease wait do not depend on it.

A restart of every sequencer after 100 s at 143 segments/s took 4.4 s and 9,433 GETs, nearly all for request IDs
([deduplication.md](deduplication.md)).

## Uploading during the lease wait

On real processes at multiple 1, writes resumed 0.96-1.23 s after a kill and 1.30-1.56 s after a pause. The test above hid
that: its longest gap ended at the acknowledgement of a write that was already durable. It now waits for a write that started
after the fault, and then agreed with the processes. A pause cost 380 ms of silence, 150 ms for the claim, 578 ms for the lease, and
one more upload, because nodes sent their writes only to an active sequencer.

| Option | Verdict |
|---|---|
| A shorter silence timeout or lease | Not built. One causes false takeovers at load, and the other reads that wait for a probe |
| List and read the log before the claim | Not built. Recovery takes 250-380 ms, and is already inside the lease wait |
| **Accept writes once the log is recovered, and hold every reply until the lease has expired** | Chosen |
| **List the checkpoints and the log concurrently** | Chosen. It leaves more of the wait for those uploads |

| Virtual time, 20 seeds: median and maximum, ms | Kill | Pause |
|---|---|---|
| Neither | 924, 1,019 | 1,317, 1,433 |
| Concurrent listings alone | 924, 1,116 | 1,310, 1,375 |
| Early uploads alone | 731, 848 | 1,164, 1,245 |
| Both | 759, 934 | 1,131, 1,175 |

The listings' gain is within the differences between seeds. What remains of a pause is the silence, the claim and the lease.

A segment of the successor is now durable while the predecessor's lease runs. A node without a sequencer may serve its txid, so the
predecessor must not refuse that as `future_txid`: such a refusal now waits for a probe. Sending the replies early gives `stale_read` in
`successor_waits_for_the_lease_of_its_predecessor`. The first version also panicked on a new store, whose shards exist only after the first commit.

The first run on processes met the target for writes, but latest reads resumed 190-440 ms after them, and 1.7% of the gets were throttled.
Two causes were inferred from the code. The successor fetched the predecessor's last segments only when the replicas asked. And the first barrier woke 1.4 s
of reads before any replica had caught up, so each batch started a task for each shard. The successor now fetches the last 400 ms of segments
during its wait, and a batch that has waited for a takeover waits for its replicas as one task. They were not measured separately, and the second has no test of its own.

| `failover.toml`, multiple 1 | Writes resume, s | Latest gets resume, s | Gets throttled |
|---|---|---|---|
| Early uploads, 8 faults | Kill 0.82-0.91, pause 1.11-1.17 | 1.05-1.10, 1.40-1.55 | 1.7%, after 5 of the faults |
| With both changes, 10 faults | 0.85-1.29, 1.11-1.50 | 0.92-1.11, 1.23-1.44 | 0.43%, all around the first pause |
| The same, 10 more | 0.77-0.92, 1.12-1.25 | 0.85-1.13, 1.21-1.33 | None |

The two faults in a run's first 10 s were the slowest in both of the last runs. The cause was not found. No run had a takeover without a fault.

## A standby that is cut off

The first rule lengthened a process's timeout only after a term in which it served no node. When two sequencers cannot reach each
other but both reach the nodes, every term serves nodes, so by that rule they would depose each other every 2 s for good. Now the
timeout for a holder that was never reached grows fourfold with every lost term, up to 120 s. That alone would leave the nodes
waiting when the *holder* is the isolated one, so nodes that wait at a standby count as evidence and shorten the timeout to 1.5 s.
Either partition now causes at most 13 epochs in 5 minutes (the test's bound), and then one attempt every 2 minutes.

A run on separate hosts showed two gaps:

- That bound hid how closely the first takeovers followed each other: four in an 8 s partition between the sequencers, then 30 s of
  backlog. A process that served nodes now starts at 30 s, so there is one takeover in the test's 20 s.
- A holder that reached its standby and the bucket, but no node, kept its epoch for the whole partition. The standby now tells it of
  nodes that have waited there for 1 s, and it hands over if it has no node itself. Resigning whenever no node is connected was
  rejected, since stopped nodes would then cause a takeover. A holder that even one node reaches keeps its epoch.

Reading the checkpoints as a sign of life was rejected: an isolated holder also writes them, for retention.

## Sequencers that cannot reach each other

The rules above still failed under load ([independent-check.md](independent-check.md)): 3 or 4 claims in 9 s, and no write for up to 15 s. Waiting nodes
were taken as evidence that the holder had failed. But while a successor recovers, *every* node waits at both sequencers, and across a
partition some always do. Each deposed process also dropped its state, so the next recovery took 4-5 s against a timeout of 1.5 s.

| Option | Verdict |
|---|---|
| A longer or exponential timeout | Not built. It slows real takeovers, and waiting nodes on both sides still cause one at each timeout |
| The holder's segments as a sign of life | Not built. A holder that recovers or serves only reads writes none |
| Nodes that reach both sequencers report on the holder | Not built. There are none when the nodes are partitioned too |
| The standby relays for its nodes | Not built. It cannot reach the holder either |
| **A challenge in the bucket, with the standby's number of nodes** | Chosen. It costs 5 GETs a second, and about 2 PUTs a second during a partition |

The holder deletes the challenge while it has at least as many nodes, so the larger side wins and then keeps the epoch. A standby whose
heartbeats stop still claims at once: a challenge takes 1.5 s, and a paused sequencer must be replaced in 1.2 s. So a standby on the smaller
side takes over once and is replaced. On virtual time, writes resume after 735 ms (kill), 1,134 ms (pause) and 754 ms (handoff), as before.
A process that starts while the holder's host is gone claims after about 1.9 s instead of 1 s.

If the holder answers no challenge, three of the `sequencer_partitions` scenarios have 16 claims in 30 s, and a write times out during the slow recovery.

`WORKLOAD=sequencer_partition benchmarks/cut-off-nodes target/release/logkv 6 --keys 1000000 --value-size 256` at multiple 1 then showed two faults
of the client. One run each, without a violation; each partition lasts 10 s. The cells have the highest p99 of gets in any second.

| Code | Only the sequencers: 1 claim | And 2 of 6 nodes with the holder: 1 claim | And 2 of 6 with the standby: 2 claims | Failed gets |
|---|---|---|---|---|
| Challenges, and a short recovery ([deduplication.md](deduplication.md)) | 1.6 s | 4.4 s | 11.6 s | 4.5% |
| And the client ignores the topology of a node without a sequencer | 1.4 s | 12.0 s | 8.3 s | 1.5% |
| And it sends no retry to a seed that has left the topology | 1.6 s | 3.9 s | 7.6 s | 0.34%, all in the last case |

- The client had learned the smaller side's topology, and asked only those nodes for a newer one. The scenario with one such node passed, since
  the "other node" that it asked was then on the larger side.
- A throttled request for a shard with one replica left was retried at any seed, and waited there for the end of the partition.
- In the last case the second successor was active about 4.6 s after the fault. Its predecessor had meanwhile moved every shard to two nodes, and the backlog was throttled.
- The old code was not run on this machine. The rows also differ by other changes to the nodes.

## A larger side that no client reaches

Counting nodes kept the epoch on a side without clients, so the store was unavailable until the partition healed. Now each node reports whether a client
has reached it, and a holder yields if for 3 s only the standby's nodes have had one.

Clients avoid the nodes that have no sequencer, so a standby without clients may still be reachable, and its nodes still count. The exception is a process
that has yielded for this reason. It reports no nodes until a client returns, or its larger count would win the epoch back at once.
The scenario `side_with_more_nodes_yields_once_if_no_client_reaches_it` requires one claim, and a write within 9 s of virtual time.

## Releasing the successor from the lease wait

A planned handoff at multiple 1 stops gets for 0.64-0.74 s and writes for 0.73-0.92 s (four trials), and the p99 of the worst second is 1.0-2.1 s. One trial throttled 7,800 gets.
A predecessor could declare that it has stopped answering barriers, and so end the successor's wait of 578 ms. But the wait hides
the recovery (283-410 ms in those trials) and the first commit (about 170 ms). With no lease wait at all, the median handoff on virtual
time went from 754 to 701 ms, and the maximum stayed at 1,101 ms.

That was not worth a second safety argument, so it was neither built nor model-checked. The release would also have to cover replies that are
already in a node's socket, and every earlier epoch's lease. More promising, and not built either: the predecessor answers barriers until its
lease ends, about 450 ms after the claim, while the nodes already send their writes to the successor. That needs no new rule, but two control connections on each node.

Both were built later; see [planned-handoff.md](planned-handoff.md).

## Takeovers on a congested link

With 500 nodes, a congested link kept the standby without a heartbeat for 400 ms, and there were 10 epochs in 40 s. Requiring waiting
nodes for every takeover was rejected: nodes time out after 800 ms, which would add an estimated 400 ms to each takeover from a paused
sequencer. Instead, a process that is deposed without having been paused allows its successor 4 s of silence, or 1 s if nodes are
waiting. In the test, six silences of 700 ms cause one takeover. The first is not prevented.

## A segment that the bucket loses

A gap above the checkpoint looked like an upload that never finished, so recovery sealed it and dropped the committed segments after
it. Each header now records the committed end at its cut. Recovery lists the log once more, in parallel, and reads the last header
only if it is beyond a gap. The medians above became 761 ms (kill), 1,150 ms (pause) and 752 ms (handoff).
With a lost segment below the checkpoint, recovery failed but claimed epochs without end; a process now
waits until it can read the log.
