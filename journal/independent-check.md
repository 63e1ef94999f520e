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
| Conditions hold immediately before the txid, and a refused one was false during the call | `condition_ignored`, `condition_wrongly_failed` |
| A watch or replay has every matching change once and in order; no progress mark or resume txid passes one | `stream_gap`, `stream_extra`, `stream_order` |
| History within the retention is not refused, even after a clock jump | `early_expiry` |
| The index equals the log | `logkv verify` |
| A fault costs only time; one sequencer and one node that reach each other and the bucket make progress | The outages below |
| Of two sequencers that cannot reach each other, the one with more nodes holds the epoch after at most two takeovers | The claims in the sequencers' logs |
| A compute node uses at most about 1.5 times `--memory-size` | Its peak resident size |

A history cannot show these, so they were not checked here: token scopes, starvation, the resolution of
times, and diffs. The reference log is a replay through the
public API, so an error that every interface shares is left to `lost_write` and `logkv verify`.

## Can the checker fail?

`tests/python/test_audit_history.py` corrupts a small history in 23 ways, and expects the right rule each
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

## Thirty minutes at 7003d9a

**No history had a violation, but one simulator seed gave a wrong answer, and nine faults failed requests.**

| Role | Machines × cores |
|---|---|
| Sequencers; bucket stripes on tmpfs | 2 × 6; 4 × 3 |
| Compute nodes, with 24 GiB | 9 × 6 |
| The peak mix at multiple 1 with 256 B values, `--tick 5ms` | 4 × 5 |
| The requests of `mixed.toml` at multiple 0.5, and at 0.1 with `uses_random_nodes` | 1 × 5 |

Every setting was the default, except for a retention of 60 s. There were 33 faults, mostly 40 s apart. Partitions and
pauses lasted 10 s, and a stopped process was restarted after 1 s.

| Check | Extent | Outcome |
|---|---|---|
| Both history checkers | 8.9 million records of 104 tenants | No violation, and no incomplete log. At most 17 s and 92 s for a history |
| The generators' own checks | 2.4 billion values and versions | No violation |
| `logkv verify`, 49 s | 5,707 segments, 45 images, 85 deltas | No problem. No delta was within the retained log, so none was compared with it |
| Power loss: the bucket 3 times, every server twice | 200 s at 7,200 requests/s, one bucket on a disk, 1.5 million records of all 200 tenants | No violation, and `logkv verify` passed. No failed put or read; the worst second was 3.6-9.4 s |
| Simulator | Seeds 2000 to 11999 | Seed 2229 failed |
| `workloads/faults/endurance.toml` on one machine | One minute at multiple 0.01, on an earlier commit | See the last section |

The times are the highest p99.9 of any second and generator until the next fault, retries included. They cover only the successes, and the
client's timeout is 15 s. A failure is `throttled`, `unavailable` or `outcome_unknown`. Over the whole run, 98.1% of the peak mix's writes and gets succeeded.
Each figure is one trial, and the machines' speeds differ.

| Fault | Write, s | Get, s | Watch, s | Failed writes / gets |
|---|---|---|---|---|
| None | 0.5 | 0.3 | 0.5 | 0 / 0 |
| Active sequencer cut from the bucket, two-way and one-way | 4.3, 3.3 | 4.9, 3.6 | 4.5, 4.2 | 0 / 0 |
| Active sequencer cut from its standby, two-way | 15 | 14 | 15 | **121,000 / 910,000** |
| The same, one-way | 1.6 | 2.1 | 1.8 | 0 / 0 |
| Active sequencer cut from the nodes, two-way | 2.8 | 5.8 | 4.1 | **6,400 / 50,000** |
| The same, one-way | 2.8 | 4.5 | 3.9 | 0 / 0 |
| Active sequencer cut from everything | 1.7 | 1.7 | 1.9 | 0 / 0 |
| Active sequencer and 3 nodes cut from the other sequencer and nodes, twice | 15, 15 | 16, 15 | 39, 44 | **1.8 / 7.6 million; 1.2 / 4.8 million** |
| The same, and from the bucket | 11 | 13 | 16 | **14,000 / 90,000** |
| One node cut from everything, two-way and one-way | 0.9, 1.2 | 0.8, 2.1 | 1.1, 1.7 | 0 / 0 |
| One node cut from the sequencers; from the bucket | 2.4; 0.6 | 2.1; 0.5 | 9.1; 0.6 | 0 / 0 |
| A third of the nodes cut off, two-way | 11 | 12 | 16 | **387,000 / 2.2 million** |
| The same, with other nodes | 0.9 | 1.6 | 1.4 | 0 / 0 |
| A third of the nodes cannot send | 1.4 | 9.1 | 9.6 | 0 / 0 |
| A third of the nodes cannot receive | 3.8 | 5.6 | 3.8 | **11,000 / 36,000** |
| A third of the nodes paused | 9.7 | 15 | 24 | **372,000 / 2.6 million** |
| A third of the nodes killed | 1.2 | 9.9 | 9.7 | 0 / 0 |
| Active sequencer paused; killed, twice | 1.4; 1.3, 1.1 | 2.1; 1.7, 2.1 | 2.0; 2.0, 2.1 | 0 / 0 |
| Standby paused | 0.6 | 0.3 | 0.6 | 0 / 0 |
| Both sequencers killed | 9.5 | 10 | 10 | **14,000 / 177,000** |
| One node paused; killed | 0.8; 1.2 | 0.6; 1.0 | 0.8; 1.2 | 0 / 0 |
| Rolling restart of the sequencers; of the nodes, 7 s apart | 0.7; 1.6 | 1.0; 3.6 | 1.0; 1.5 | 0 / 0 |
| Active sequencer's machine destroyed | 1.5 | 1.9 | 1.9 | 0 / 0 |
| A node's machine destroyed | 0.7 | 0.8 | 1.0 | 0 / 0 |
| Active sequencer's clock +10 minutes; a node's -10 minutes | 0.5; 0.4 | 0.3; 0.3 | 0.5; 0.5 | 0 / 0 |

The table leaves out the generator with `uses_random_nodes`, which binds each read and watch to one node and so waits for that node. It
is there to read through nodes that are cut off. 108 of its watches ended as `history_expired`; the sampled error's txid is from when a machine was destroyed for a minute.

### What it found

1. **A wrong answer, in seed 2229.** A latest scan omitted a live key. The first guess, a stale dead range, was wrong: a deposed
   sequencer had sent a replica a shard state with a lower watermark. "Ignore a shard state whose watermark is lower" fixes it; see
   [simulator.md](simulator.md). The runs above are from before that fix.

The cluster recovered by itself from each of the others. [fencing.md](fencing.md) has the fix of the second, and [deduplication.md](deduplication.md) that of the fifth.

2. **Two sequencers that cannot reach each other depose each other.** In three trials there were 3, 4 and 4 claims within 9 s. A claim
   was deposed after 2.3-3.7 s, mostly before it became active, and the last one needed 4.2-5.1 s to recover, against 0.4 s for a single takeover. So the
   backoff is shorter than the recovery, and writes and latest reads stop for up to 15 s. This breaks the promise of progress, since both
   sequencers reached nodes and the bucket. The cut from the standby had one takeover and no failure in the previous section.
3. **A node ran out of memory with the default settings.** Its resident size was 12.9 GB before the first of those outages with nodes on both sides, and 15.8 GB
   after 20 s of the backlog. It then reached 24.2 GB within 6 s, and the kernel killed it. That time failed another 38,000 writes and 152,000
   gets. What allocated the memory is not known. Other nodes peaked at 15-18 GB, with a `--memory-size` of 12 GiB and a whole index of 8-10 GiB.
4. **Losing a third of the nodes can overload the rest.** Three of six trials failed requests, and in two of those the p99 stayed above 1 s for 24-28 s after
   a fault of 10 s. The likely cause is still a shard that loses both replicas; which shards the nodes held was not recorded.
5. **Recovery without a warm standby is slow.** After both sequencers were killed, the new one needed 5.6 s from its claim.

The bucket stayed at 4.2-5.0 GB for each stripe, and a sequencer at 2.5 GB. The nodes' disk caches grew throughout, to 8-9 GB each, although the index did not.

## Thirty minutes at 182925b

**No wrong answer was found, but the run did not pass.** After 21.5 minutes and 24 faults the bucket was full, and no write succeeded from then on.
So every history is incomplete, and the last 9 faults hit a store that was already down. The run was not repeated.

| Role | Machines × cores |
|---|---|
| Sequencers; bucket stripes with 10 GiB of tmpfs | 2 × 4; 3 × 3 |
| Compute nodes, with 24 GiB | 9 × 6 |
| The peak mix at multiple 1 with 256 B values, `--tick 5ms` | 4 × 4 |
| The requests of `mixed.toml` at multiple 0.5, and at 0.1 with `uses_random_nodes` | 1 × 3 |

The load, the settings and the nodes are those of the previous run. The other machines are smaller, and there is one stripe fewer. Faults were 30-110 s apart.

| Check | Extent | Outcome |
|---|---|---|
| `logkv check` | 8.8 million records of 104 tenants; about 6.4 million precede the last replays | No violation, but **it fails: all 104 logs are incomplete**. It compares no answer beyond a log's last replay |
| `tools/audit_history.py` | The same | **No verdict.** It reports `incomplete_log`, and applies no other rule to such a tenant |
| The generators' own checks | 1.7 billion values and versions | No violation |
| `logkv verify`, 207 s, on the full bucket | 27,210 segments, 94 images, 354 deltas | No problem. Every delta equals the log |
| Power loss: the bucket 3 times, every server twice | A separate cluster with one bucket on a disk and 3 nodes; 150 s at 7,200 requests/s, 1.1 million records of all 200 tenants | Both checkers and `logkv verify` passed. No failed put or read; the worst second was 4.7-6.4 s (before: 3.6-9.4 s) |

Until the bucket was full, 99.3% of the peak mix's writes and 99.7% of its gets succeeded. The figures are defined as in the previous section, and each is one trial.

| Fault | Claims | Write, s | Get, s | Watch, s | Failed writes / gets | The same at 7003d9a |
|---|---|---|---|---|---|---|
| None | 0 | 0.7 | 0.5 | 0.7 | 0 / 0 | 0 / 0 |
| Active sequencer cut from its standby, for 10 s and 30 s | 1, 1 | 2.6, 2.4 | 2.7, 3.0 | 3.0, 3.0 | 0 / 0 | 121,000 / 910,000 |
| The same, one-way | 1 | 3.0 | 3.5 | 3.4 | 0 / 0 | 0 / 0 |
| Sequencers cut from each other, 6 of 9 nodes with the standby, twice | 1, 1 | 10, 8.0 | 12, 10 | 11, 10 | **54,000 / 542,000; 30,000 / 331,000** | 1.8 / 7.6 million; 1.2 / 4.8 million |
| The same, 6 of 9 with the active sequencer, twice | 2, 2 | 8.5, 13 | 11, 14 | 11, 21 | **86,000 / 552,000; 943,000 / 626,000** | Not run |
| Both sequencers killed | 1 | 5.8 | 5.2 | 6.8 | 0 / 0 | 14,000 / 177,000 |
| Active sequencer cut from the bucket, two-way and one-way | 1, 1 | 3.4, 5.1 | 4.4, 5.3 | 4.7, 5.6 | 0 / 0 | 0 / 0 |
| Active sequencer cut from the nodes | 1 | 3.9 | 4.3 | 4.6 | 0 / 0 | 6,400 / 50,000 |
| Active sequencer paused | 1 | 1.6 | 2.5 | 2.3 | 0 / 0 | 0 / 0 |
| Active sequencer's machine destroyed | 1 | 3.4 | 3.6 | 4.5 | 0 / 0 | 0 / 0 |
| One node cut from the sequencers | 0 | 2.8 | 2.4 | 8.9 | 0 / 0 | 0 / 0 |
| A third of the nodes paused | 0 | 5.6 | 7.4 | 6.6 | **5,700 / 81,000** | 372,000 / 2.6 million |
| A third of the nodes cut off | 0 | 1.3 | 4.3 | 6.3 | 0 / 0 | 387,000 / 2.2 million; 0 / 0 |
| A third of the nodes cannot send | 0 | 1.2 | 9.2 | 8.8 | 0 / 0 | 0 / 0 |
| A third of the nodes cannot receive | 0 | 6.0 | 11 | 11 | **8,000 / 95,000** | 11,000 / 36,000 |
| A third of the nodes killed | 0 | 1.1 | 1.0 | 1.0 | 0 / 0 | 0 / 0 |
| Rolling restart of the sequencers; of the nodes | 1; 0 | 1.9; 1.3 | 2.0; 1.3 | 2.5; 1.4 | 0 / 0 | 0 / 0 |
| Active sequencer's clock +10 minutes; a node's -10 minutes | 0 | 0.7; 0.6 | 0.5; 0.5 | 0.7; 0.6 | 0 / 0 | 0 / 0 |
| Bucket's clock +10 minutes for 10 s | 0 | 0.5 | 0.4 | 0.5 | 0 / 0 at first; **all, from 190 s later** | Not run |
| Three handoffs that prepared other faults | 1 each | 1.3-2.1 | 1.3-1.8 | 1.3-2.3 | 0 / 0 | |

The nodes' peak resident sizes were 10.2, 11.1, 10.6, 8.3, 9.5, 8.9, 10.5, 9.4 and 10.3 GiB, with a `--memory-size` of 11.8 GiB. At 7003d9a they reached 15-24 GB.
No node exited by itself. None came near the limits above that setting, and all were restarted in minute 17, so this run does not test those limits. A sequencer peaked at 2.5 GiB.

### What it found

1. **A forward step of the bucket's clock suspends retention.** Commit time followed the step, and cannot decrease. A minute later the floor stopped at txid 134,067,765, which was
   committed at the step. It should resume after the length of the step, which the run could not show. Each stripe had been level at about 5.5 GiB, and now grew by 47 MiB/s.
   This loses no history, and the guarantees assume a right bucket clock. But `logkv status` named no problem while the floor stood still, and the earlier trials of this fault were too short to show it.
   The stripes had too little room for this fault, which was a mistake in the test's design.
2. **A full bucket stops writes and latest reads, and the store cannot free space.** A sequencer must write a claim, a floor and a checkpoint before it deletes anything. Every claim
   failed for the remaining 9 minutes. This can happen with a quota or a self-hosted bucket. Recovery after adding space was not tried.
3. **A partition of the sequencers with nodes on both sides still fails requests, in all four trials.** The promise of at most two takeovers held, and the repeated deposing is gone.
   But gets waited for up to 14 s, and the p99 stayed above 1 s for 16-31 s from the start of a 10 s fault. The guarantees had measured 9 s, and only with the standby on the smaller side.
4. **After both sequencers were killed**, the new one was active 1.4 s after its claim, against 5.8 s. That was 3.4 s after the kill, with the restart delay of 1 s. No request failed.
5. **Losing a third of the nodes** failed requests in two of five trials, against three of six, and the worst trial failed about 30 times fewer.

## Thirty minutes on one machine at 7ff928c

`workloads/faults/endurance.toml` at multiple 1 with 1 KiB values, with `--history-tenants 24`. Its 85 faults were kills, pauses, restarts and handoffs of the sequencers, kills, pauses and cold restarts
of single nodes, and bucket errors. The workload and the second checker are those of the runs above; the author of part of the code started this run.

| Check | Outcome |
|---|---|
| The workload's limits | All met. 99.986% of the writes and 99.968% of the gets succeeded. Writes resumed within 1.7 s of every fault, and gets within 1.8 s |
| `logkv check` | No violation in 1.9 million records. porcupine-rs decided 7,242 of 7,263 keys |
| `tools/audit_history.py` | No violation |
| `logkv verify` | No problem; all 102 deltas equal the log |

The failed gets were throttled: after two of the four kills of both sequencers, and after one of the nine pauses of the active one. In one second, when a paused node resumed, the get p99 was 10 s, for an unknown reason.

## Two short runs at 539a17b

**No check found a violation, and no process panicked or exited by itself.** These are the first runs with read horizons, the feed that sends each write once,
resignations, adds, expiry and tenant deletion. Their load was far below the peak, so they do not show that the overloads of the earlier sections are gone.

There were 18 machines of 4 cores: 2 sequencers, 3 bucket stripes on tmpfs, 9 compute nodes and 4 generators. The retention was 90 s, and `--split-size` 64 MiB.
Two generators ran the peak mix at multiple 0.15 with 256 B values, and inserted 2,800 keys/s into one shard's range so that it split. The other two each sent 3,900 requests/s: those of
`mixed.toml`, adds and expiring writes, beside tenant deletions. One of those had `uses_random_nodes`. The second run multiplied every rate by 1.5.

| | 21 faults in turn, 510 s | 14 faults overlapping 41 handoffs, 170 s |
|---|---|---|
| Records of 240 tenants that both checkers accepted | 5.8 million | 2.9 million |
| Values and versions that the generators accepted | 155 million | 65 million |
| Deltas that `logkv verify` found equal to the log | All 244 within the retention | All 223 |
| Splits; resignations | 8; 9 | 7; 37 |
| Failed requests, apart from `condition_failed` | 86 | 235 |

Every failure was a conditional update that got `outcome_unknown`. In the sampled errors, its condition had failed on a repeated attempt.

The first run's times are defined as above, and each is one trial. Pauses lasted 8 s, and partitions 10 s. The machines' speeds differ, and they stall for 100 ms now and then.

| Fault | Claims | Write, s | Get, s | Watch, s |
|---|---|---|---|---|
| None | 0 | 0.3 | 0.1 | 0.3 |
| A handoff; four in a row; SIGTERM to the active sequencer | 1; 4; 1 | 0.5; 0.5; 0.4 | 0.1; 0.2; 0.2 | 0.6; 0.7; 0.6 |
| A handoff's holder killed about 50 ms after the claim; its successor | 1; 2 | 0.9; 3.9 | 0.9; 3.6 | 1.0; 3.6 |
| Active sequencer killed; paused; paused with a node | 1 each | 1.1; 1.4; 2.1 | 1.1; 1.4; 2.1 | 1.2; 1.4; 2.3 |
| Both sequencers killed | 1 | 3.8 | 4.3 | 4.1 |
| Active sequencer cut from the bucket; from the nodes, one-way | 1; 1 | 3.0; 2.9 | 2.9; 3.1 | 3.2; 2.9 |
| A sequencer and nodes on each side: 6 of 9 with the standby; with the active one | 1; 0 | 3.5; 3.9 | 3.2; 3.8 | 7.1; 4.0 |
| Every node cut from every other, two-way; one-way | 0 | 0.4; 0.5 | 0.3; 0.2 | 3.2; 3.3 |
| Four nodes cut from the other five, with a handoff | 1 | 0.6 | 0.2 | 3.3 |
| One node killed; paused | 0 | 0.4; 0.7 | 0.2; 0.5 | 0.5; 1.0 |
| One node cut from the sequencers | 0 | 3.8 | 3.6 | 11 |
| A third of the nodes killed; cut off | 0 | 0.6; 1.3 | 0.5; 2.7 | 0.7; 2.6 |

The second run added delays of 80-250 ms at a node and a sequencer, a paused stripe, and a kill of all nodes. Its slowest write took 6.7 s and its slowest get 7.8 s, around a partition of 4 s with nodes
on each side. Its slowest watch event took 12 s. Gets that were bound to a random node waited for up to 13 s in the first run, and 14.5 s in the second.

### What it found

Both defects are fixed, but the runs precede the fixes.

1. **A deposed sequencer reported a missing object.** During its pause, the successor deleted the first expired segment. On resuming, it looked for that segment before a lease probe had
   returned, and told the operator to look for a lifecycle rule. The problem ended with its epoch, 21 ms later. "Confirm leadership before reporting a missing object" fixes it.
2. **A split shard and its halves used the same shared writes.** This was found by reading. A write is dropped once any subscription has used it, and a parent that lacks one cannot restart, so
   its reads would fall to a half that is not loaded. "Feed a split shard with whole slices" fixes it.

Reading the read horizons, the feed and the resignation found no wrong answer, hang or reachable assertion.

ffa3488 changed when `sequencers_list_across_no_delete_marker` kills its sequencer, and none of its assertions. The old wait also meant to follow a complete deletion pass, but could interrupt one.
A successor does list across the markers of an interrupted pass. The guarantees now say so, and this test does not check that bound.

Power loss, clock steps and destroyed machines were not repeated.
