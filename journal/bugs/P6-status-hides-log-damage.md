# P6: `status` did not show `log_damage`

Status: partly fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** With a lost segment, `status --check` printed only a timeout.

**Cause.** The node names the cause after its own timeout, and the client's deadline then ended the next attempt and
replaced the error.

**Fix.** The timeout keeps the previous error. A node answers `status` with `data_corrupt` while the log is damaged, and
`--check` then exits with 9. The active sequencer looks for one shard's manifest every 3 s, and reports a missing one.

**What remains.** The list of nodes is only in the sequencers' memory, so `status` forgets a lost node when every
sequencer restarts.

**Tests.** `status_names_the_segment_whose_loss_stops_recovery` in the cluster tests, and
`status_names_a_missing_manifest` in the log's.

`test_status_names_lost_node_after_restart_of_every_sequencer` in `tests/known_issues` shows what is still open, as an expected failure.
