# R2L3: after a failed clock probe, an expired token reads later values

Status: open

- **Found by** an independent model review of the fix of [N2C4](N2C4-node-without-sequencer-trusts-wall-clock.md), on the running programs.
- **Symptom.** A node with a wall clock 10 minutes behind started cut off from the sequencer, and the bucket failed its probe. It then let a token that had expired since the
  log's last commit read a value that was written after the expiry.
- **Cause.** `initialize_store_time` (`logkv-log/src/feed/view.rs`) runs once. After a failed probe it takes the time of the log's end, so the node's time lags by the log's idle
  time until it reaches a sequencer.
- **Fix.** None was attempted. The node could repeat the probe, and raise its time to each commit time that it reads.
- **Test.** `test_expired_token_reads_no_later_value_after_failed_clock_probe` in `tests/known_issues`, an expected failure. It passes if the probe succeeds.
