# An independent check of the guarantees

## Problem

The store, its simulator and `logkv check` share authors, and so may share a misreading of the
guarantees. They had also run mostly on one machine, where nothing is partitioned and all clocks agree.

`tools/audit_history.py` is a second checker. It was written from the documents alone, without reading
`crates/logkv-check`, by someone who wrote none of the store.

## Promises

| Promise | Rules |
|---|---|
| An acknowledged write is in the log, whole, under its txid | `lost_write` |
| An unacknowledged write is there at most once, and a refused one never | `unexplained_write`, `duplicate_write` |
| Txids are unique across tenants, and increase in commit order | `txid_reused`, `txid_order`, `log_order` |
| A read at T returns exactly the log up to T, and transactions are atomic in it | `wrong_value`, `wrong_rows`, `wrong_snapshot` |
| A latest read is no older than any earlier acknowledgement, latest read or watch event, of any tenant | `stale_read` |
| Conditions hold immediately before the txid | `condition_ignored` |
| A watch or replay has every matching change once and in order; no progress mark or resume txid passes one | `stream_gap`, `stream_extra`, `stream_order` |
| History within the retention is not refused, even after a clock jump | `early_expiry` |
| The index equals the log | `logkv verify` |
| A fault costs only time; one sequencer and one node that reach each other and the bucket make progress | The outages below |

A history cannot show these, so they were not checked here: token scopes, starvation, the resolution of
times, diffs, and whether a `condition_failed` was justified. The reference log is a replay through the
public API, so an error that every interface shares is left to `lost_write` and `logkv verify`.

## Can the checker fail?

`tests/python/test_audit_history.py` corrupts a small history in 22 ways, and expects the right rule each
time. A recorded history of 33,793 records also got 40 single corruptions, five of each kind: a lost log
event, a dropped or repeated watch event, a wrong or stale get, a missing row, an applied write marked
refused, and a false condition. Both checkers rejected all 40 and accepted the original.

## Method

Twenty machines ([separate-machines.md](separate-machines.md)): 4 bucket stripes, 2 sequencers, 9 compute
nodes and 5 generators, with a retention of 60 s. Four generators ran the peak mix at multiple 1 with 256 B
values, and recorded 100 or 500 tenants. The fifth ran the requests of `workloads/faults/mixed.toml`, which
has multi-key and conditional transactions. Each generator's history is checked on its own clock.

Power loss drops unsynced writes. It ran on a smaller cluster, with one bucket on a disk, 3 compute nodes
and multiple 0.1.

Partitions and pauses last 8 s. The figures are the highest p99.9 of any second and generator in the 13 s
after the fault, retries included; without a fault they are 0.3-0.6 s. The client's timeout is 15 s.
Each is one trial.

## Results

Neither checker found a violation in any run.

| Run | Commit | Records | Outcome |
|---|---|---|---|
| Partitions | 56cda53 | 3.8 million | Long outages |
| Clock jumps | 56cda53 | 7.4 million | Writes never recovered |
| Pauses, restarts, destroyed machines | 0400d41 | 6.4 million | No failed write |
| Power loss | 0400d41 | 0.8 million | `logkv verify` found no problem |

| Fault | Write, s | Get, s | Failed writes / gets |
|---|---|---|---|
| Active sequencer paused | 2.5 | 3.0 | 0 / 0 |
| Active sequencer destroyed | 2.4 | 2.7 | 0 / 9,947 |
| Compute node paused | 1.0 | 0.8 | 0 / 0 |
| Compute node destroyed | 0.8 | 0.7 | 0 / 0 |
| Rolling restart of the sequencers | 1.7 | 1.6 | 0 / 0 |
| Rolling restart of the nodes, 7 s apart | 1.0 | 1.4 | 0 / 1,772 |
| Sequencer's or node's clock ±10 minutes | 0.5 | 0.3 | 0 / 0 |
| Active sequencer's clock +1 day (the bucket refuses its signatures) | 5.1 | 4.7 | 0 / 0 |
| Bucket's clock +10 minutes, then back | no recovery | 15 | all / 6% |
| Power loss of the bucket for 2 s, twice | 10.2, 6.5 | 10.0, 5.7 | 0 / 0 |
| Power loss of every server for 2-3 s | 15 | 15 | 23,000 / 820,000 |
| Active sequencer cut from the bucket, two-way and one-way | 5.5, 9.0 | 5.2, 3.8 | 0 / 0 |
| Active sequencer cut from its standby | 15 | 15 | 199,000 / 385,000 |
| Active sequencer cut from the nodes, two-way and one-way | 15 | 15 | over 1 million each |
| One node cut from everything it sends to | 0.7 | 0.5 | 0 / 0 |
| One node cut from the bucket | 0.4 | 0.3 | 0 / 0 |
| One node cut from the sequencers | 9.2 | 10.0 | 0 / 0 |
| A third of the nodes cut off, two-way and one-way | 3.5, 3.7 | 15 | 0 / 9,710 and 360,000 |

Three more partitions (one-way from the standby, the sequencer from everything, one node from everything)
began before the cluster had recovered from the previous one, so they have no figure of their own. Faults
22 s apart were too close: the first guess was that recovery takes seconds.

## What it found

Every defect cost availability, and none an answer.

1. **No takeover when only the nodes lose the active sequencer.** The standby's connection was healthy, and
   it considered waiting nodes only after that failed. The outage lasted as long as the partition.
2. **Placement forgot warm replicas.** A lost node's assignment was dropped at once, and the least loaded
   node got the shard, warm or not. There were about 200 indexer assignments in 3 minutes, and the tail
   stayed at its bound for over 20 s after a partition had healed.
3. **Two sequencers that could not reach each other took over four times in 8 s.** The backoff began at 2 s.
4. **A node without a sequencer kept its requests** for the whole partition, because it still answered
   the client's probes.
5. **A node ran out of file descriptors.** The likely cause is one connection for each forwarded catch-up.
6. **A step of the bucket's clock, forward and back, stopped all writes.** Commit time followed it forward
   and cannot decrease. Clients got the corrected time, so every new request ID looked expired. Handoffs
   and restarts did not help. The guarantees assume a right bucket clock, but only for retention.
7. **`logkv verify` called a healthy striped store corrupt**, so the first three runs have no verification.
8. **A congested link deposed a healthy sequencer**; see [separate-machines.md](separate-machines.md).

## After the fixes

Six of the faults that had failed were repeated at the same load, once each, after "Tolerate silence
after a spurious takeover". Neither checker found a violation in 4.3 million records.

| Fault | Write, s | Get, s | Failed writes / gets |
|---|---|---|---|
| Active sequencer cut from the nodes | 3.9 | 4.2 | 0 / 0 |
| Active sequencer cut from its standby (one takeover) | 1.4 | 1.5 | 0 / 0 |
| Active sequencer cut from everything | 2.6 | 3.0 | 0 / 0 |
| One node cut from the sequencers (its watches still wait 10 s) | 2.5 | 2.4 | 0 / 0 |
| Bucket's clock +10 minutes, then back | 0.4 | 0.2 | 0 / 0 |
| A third of the nodes cut off, one-way | 9.6 | 14 | about 370,000 / 3.2 million |

The last is worse than before; [node-failure.md](node-failure.md) has its likely cause. The cluster was normal again 14 s after the partition healed,
and no node ran out of file descriptors. With 2 replicas, a third of the nodes can hold every replica of a
shard, and which shards they held differed between the trials; that may explain the difference.

`logkv verify` now accepts the striped store, but was stopped after 110 s without a verdict. Only the
power loss run has a complete verification. The power loss of every server was not repeated.

## After the thread pools and the row table

`workloads/faults/mixed.toml` ran for 90 s on one machine at 2d313d8. Neither checker found a violation in 1.7 million records with 13 million events.
The faults on separate machines were not repeated. Without the step that ends a key's row, `reads_equal_a_replay_of_the_log` fails, as it should.
