# The final checks of release 0.5

They ran on the servers of a5cc55a4, on one 32-core machine. Two fixes followed, in the TypeScript client ([HG113](bugs/HG113-typescript-replay-restarts-on-shared-queue.md)) and the console ([CO3](bugs/CO3-link-gets-txid-of-stopped-view.md)).
Most checks ran at the same time, at load averages of 100 to 390, so they say little about latency. [The cost](cost-of-release-0.5.md) was measured on another machine.

## A recorded history

An independent model test recorded clients for 30 minutes, with the state on disk and three zones. It found no violation in 885,000 records, by 126 rules, and its checker detected all 29 corruptions of its self-test.
The run had 375 faults, 104 epochs, 6 planned moves, and 35 restarts with an old disk and 36 with an empty one. Its harness killed the first two moves after 60 s, and repeated them.

It had no clock faults, promotions that lose writes, TLS or rolling upgrade, and no rule for most promises about the operator's commands and the clients' behavior.

## Earlier releases

The same test compared values, history, past reads, settings and tokens, before and after `upgrade-format 5`. These were equal:

- the stores of 0.1 to 0.4, 379d0ec5 and 3b583c92, and their backups (0.1 has no `backup`);
- the continuous copies of 0.4, 379d0ec5 and 3b583c92, after a planned and a forced promotion.

None of those stores had splits or expired history. Against the new servers, 0.4's 298 Python tests, its 67 TypeScript tests and 99 of its commands passed.

## The reproductions of earlier bugs

239 of 245 scripts passed. The others:

| Script | Reason |
|---|---|
| `minio_partial_upload_blocks_failover`, `forward_clock_step_refuses_writes` | The open H15 and H19 |
| `throttled_shard_raises_no_tail_alert` | It samples before the rule's 60 s ([BP3](bugs/BP3-corrupt-replay-raises-no-alert.md)) |
| `rebuild_index_of_copy_fails_beside_original` | `rebuild-index` now refuses a backup without `--open-backup` |
| `slow_node_stalls_feed_of_other_nodes` | 5% of its puts were throttled. It passed at a load average of 40 |
| `index_stall_moves_every_shard_to_one_node` | 31% of its gets were throttled, while no node had over 3 of 16 shards. It passed at a load average of 30 |

## The fault workloads

All 22 of `workloads/faults/` ran at multiple 0.05, most with 300,000 keys, and the cold restart with 50 nodes. None had a violation. 14 missed limits:

| Missed | Workloads | At a load average of 40 |
|---|---|---|
| Success | `drain`, `handoff`, `sequencer_partition`, `sequencer_restart` | No limit missed |
| Success | `shard_stall` | Only the get p99 missed |
| Success | `cold_restart_all`, `cold_restart_large_state`, `endurance` | Not repeated |
| Only latency | `degraded`, `index_stall`, `node_failure`, `recovery`, `sequencer_outage`, `split` | Not repeated |

## Seeds

Of 1,000 new seeds in each of the six modes, one failed: 24000304 with `--promotions` ([CI3](bugs/CI3-split-before-a-report-drops-warm-replicas.md)).

## CI and the expected failures

`.ci/run` passed five times in a row on 6205885b, in 352 to 693 s, three of them beside 16 threads of seeds. Just before, a run at a load average above 200 had failed two tests, which led to the two fixes above.
49 of the 50 expected failures showed their bug. WA63's test of a backward step did not, and then did in three more runs; the cause of that difference was not traced.
