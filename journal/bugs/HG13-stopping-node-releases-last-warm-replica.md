# HG13: a stopping node exits with a shard's last warm replica

Status: open

- **Found by** an independent model test of planned restarts.
- **Symptom.** After SIGTERM, a node waits for its replacement. It exits at once if it is paused for 2.5 s, or at a planned handoff between two sequencers.
- **Cause.** From reading: `wait_for_release` takes any view without the node for its release, and the sequencer drops a silent node from its view. It waits for a lost sequencer only if the view lists a standby, and the successor leaves that list when it claims the epoch.
- **Test.** `test_stopping_node_keeps_last_warm_replica_after_pause` and `test_stopping_node_keeps_last_warm_replica_during_handoff` in `tests/known_issues`, expected failures.
