# HG1: a node rebuilt the same bases for ever, and then refused writes

Status: fixed

- **Found by** an independent model test with the state on disk and bulk deletes, without any fault.
- **Symptom.** No image was written, the state lag reached 1, and status was healthy.
- **Cause.** A due image fixes a txid, and a base through it comes first. While the shard waited for its next turn, the estimate of its live size also counted later deletes.
  The planner took those for the base's excess, and the turn copied the base unchanged. Several such shards kept each other waiting long enough for the next estimate.
- **Fix.** No state run is planned whose only input is a base, and `start_rewrite` asserts that. So each round ends at a higher txid or with fewer runs.
  `StallMonitor` reports the effects, whatever their cause: writes that the lag has refused for 30 s, and a snapshot that has been due for a whole interval.
- **The same kind.** Deltas below `min_state_run_bytes` counted as lag, although no state run would replace them. Some hundred small shards could keep a node's lag at 1. They no longer count.
- **Cost.** None measured.
- **Tests.** `deletes_after_a_due_image_do_not_repeat_its_base`, `overdue_snapshot_and_refused_writes_are_reported_without_any_error`, `deltas_that_are_too_small_for_a_state_run_are_no_lag`.
