# P6: `status` did not show `log_damage`

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** With a lost segment, `status --check` printed only a timeout.

**Cause.** The node names the cause after its own timeout, and the client's deadline then ended the next attempt and
replaced the error.

**Fix.** The timeout keeps the previous error. A node answers `status` with `data_corrupt` while the log is damaged, and
`--check` then exits with 9. The active sequencer looks for one shard's manifest every 3 s, and reports a missing one.

**Lost nodes.** The list of nodes was only in the sequencers' memory, so `status` forgot a lost node when every sequencer
restarted. While the list has a loss, the active sequencer now stores each version under `checkpoints/rosters/`, and one
that starts without a list reads the newest. A stored node that returns replaces no lost one. One that does not return is
no loss, or every planned shutdown of a cluster could report some. Nothing is stored while the bucket is full.

**Cost.** One LIST after a restart, and three requests for each change of the nodes within an hour of a loss.

**Tests.** `status_names_the_segment_whose_loss_stops_recovery` in the cluster tests, and `status_names_a_missing_manifest`
and `loss_and_recovery_of_a_node_outlast_restarts_of_every_sequencer` in the log's.
If the stored list is not read, the last fails because `status` no longer names the lost node.
