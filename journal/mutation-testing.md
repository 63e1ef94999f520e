# Can the checks fail?

A simulator that passes proves little until it is shown to fail. So 20 safety rules were broken, one at
a time, and two fixed liveness bugs were put back. None of the changes was committed.

All 22 went into one build, each behind a test of an environment variable, since a build took 100 s and
a run 30 s. With the variable unset, that build passed random seeds 0 to 79. Each change then ran against
the one scenario that aims at it, and against random seeds 0 to 39.

| Broken rule | Scenario | Check that caught it | Random seeds that fail, of 40 |
|---|---|---|---|
| Commit a segment before the earlier ones are durable | `segment_after_missing_one_is_never_visible` | The log has a gap | 8 |
| Look for the end of an epoch without sealing it | `live_sequencer_that_misses_the_claim_is_sealed` | `lost_write` | 5 |
| Serve without waiting for the predecessor's lease | `successor_waits_for_the_lease_of_its_predecessor` | `stale_read` | 0 |
| The node does not check the lease on its clock | `frozen_clock_of_sequencer_causes_no_stale_read` | `stale_read` | 2 |
| The sequencer does not check the lease on its clock | `frozen_clock_of_node_causes_no_stale_read` | `stale_read` | 2 |
| Use the lease for a node that shares the sequencer's clock | `frozen_clock_that_sequencer_and_node_share_causes_no_stale_read` | `stale_read` | 1 |
| Answer a latest read without a barrier | `successor_waits_for_the_lease_of_its_predecessor` | `not_linearizable` | 31 |
| Delete segments without a probe after the checkpoint | `predecessor_deletes_no_segment_that_successor_needs` | `lost_write` | 0 |
| Delete seals with the segments | `pause_longer_than_retention_is_fenced` | A fence was deleted | 31 |
| Do not restore request IDs from the log | `retry_after_restart_of_everything_gets_original_txid` | Two txids have one request ID | 37 |
| Accept a request ID that the table no longer covers | `request_id_that_table_no_longer_covers_is_refused` | Two txids have one request ID | 22 |
| Report a failed condition without looking up the request ID | `retry_after_restart_of_everything_gets_original_txid` | A logged write was refused | 40 |
| Skip the conflict window | `live_sequencer_that_misses_the_claim_is_sealed` | `condition_ignored` | 40 |
| Keep uncommitted slices across connections | `late_uploads_of_paused_sequencer_are_fenced` | `stream_gap` | 29 |
| Send a commit mark when a segment is cut | `late_uploads_of_paused_sequencer_are_fenced` | `stale_read` | 38 |
| Start a watch without its catch-up | `client_fails_over_from_node_that_loses_power` | `stream_gap` | 38 |
| Collect the objects of a live generation | `indexer_that_stops_around_its_commit_loses_no_layer` | `data_corrupt` is never justified | 22 |
| Delete layers that a split shares | `split_shards_keep_their_shared_layers` | `data_corrupt` is never justified | 0 |
| Trust cached values without their checksum | `node_with_any_disk_gives_right_answers` | `not_linearizable` | 4 |
| Take commit times and the floor from the wall clock | `wall_clock_jumps_destroy_no_history` | The floor passed a write after 4 s of 90 days | 3 |
| Give compaction only the requests that reads leave (liveness) | `slow_read_is_exact_or_refused_when_its_layers_are_deleted` | No put succeeds within 60 s | 0 |
| Wait for a delta's time although it is in the future (liveness) | `idle_shard_that_splits_during_wall_clock_jump_gets_snapshot` | An expired segment is not deleted | 0 |

## What survived the first round

- **Deleting without the probe** survived its scenario and all 40 seeds. The scenario assumed that a
  cut-off standby claims after 0.4 s. It claims after its connection attempt times out, at 1 s, and by
  then the delayed checkpoint had landed. The checkpoint is now delayed by 1.8 s.
- **Committing out of order** survived its scenario, though 6 seeds caught it. The scenario delayed all
  uploads for 500 ms, and hedged duplicates filled the gap before the kill. It now fails one named slot
  until the sequencer is dead.
- **All four lease rules** survived the random seeds, and only their scenarios caught them. A stale read
  needs a successor that serves one node before another gives up on the old sequencer, which independent
  faults almost never arrange. The schedule gained a fault that isolates the sequencer with one node.
  Three of the four are now caught by 1 or 2 seeds of 40. Skipping the lease wait still is not.

Five of the 22 are caught by no seed of the 40. Random schedules find what nobody thought of, but they do
not replace a script for each known rule. Two scripts that looked right tested nothing until a broken
rule showed it.

## A review of three changed tests

Each had been replaced or given a lower threshold while its mechanism was written. The mechanism was broken in several ways, with these results.

| Test | Caught | Survived | Change |
|---|---|---|---|
| `no_get_fails_when_every_replica_is_cut_off_one_way`, now 5,000 gets against 100 tasks instead of 70,000 against 65,536 | Refusing unrouted reads | Refusing uncached reads, which is the bug that it was written for | A second scenario, in which the gets wait for the bucket |
| The upload limit on a fast link, 7,500 of 10,000 uploads instead of 8,000 | A fixed limit, none, and five wrong horizons | A limit capped at 192 or 384 MiB | 7,500 stays: the code reaches 7,929, and the target is 70%. The slow bucket needs 2,000 instead of 1,500, and 6,500 from 30 to 40 s (it reaches 6,742) |
| Fair shares within 15% instead of 10% | Seven of ten. Two of them took 15.3% from a tenant below its share, and so barely failed | A limit that never halves; usage that never decays, or decays four times as fast | A tenant below its share loses nothing, the others are within 12% (the worst is 11%), the queue is below 12 ms, and a new test covers the decay |

All of these breakages now fail a test.

## A second look at five tests

| Test | Broken rule | Outcome |
|---|---|---|
| `successor_reads_the_segments_that_replicas_need_before_it_is_active`, whose node now reports its shard | No read of the last segments; a prefetch of every tail in any case | Both caught |
| `restarted_sequencer_prefetches_the_tail_only_for_nodes_without_shards`, whose writes are now older | The prefetch never runs; it always runs | Both caught |
| `predecessor_deletes_no_segment_that_successor_needs` | Deleting without the probe | **Survived.** Recovery now detects the missing segment and claims again, so no write was lost. The scenario requires a single claim, and fails again |
| `successor_with_fewer_nodes_is_replaced_once` | The holder answers every challenge | Caught |
| `slow_subscriber_is_cut_off_with_a_token_that_loses_nothing` | None: it hung in 1 of 4 runs on a core that other work took for 1-2 s at a time | See below |

Stopping the whole test process did not reproduce that hang in 36 runs. A watch that loses its source before its mailbox overflows subscribes again, and
catches up at its subscriber's pace, so it is never cut off. The test waited for the error, and each progress mark renewed its timeout. It now checks that
such a watch has delivered everything, and overflows a new one until each interface has been cut off. That happened to one watch in 30 starved runs, and all passed.
