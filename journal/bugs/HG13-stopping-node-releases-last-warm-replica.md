# HG13: a stopping node exited with a shard's last warm replica

Status: fixed

- **Found by** an independent model test of planned restarts, and by seed 9 of the simulator's rollouts at f3fe5529, where a handoff came while a node waited.
- **Symptom.** After SIGTERM, a node waited for its replacement. It exited at once if it was paused for 2.5 s, or at a planned handoff between two sequencers.
- **Causes.**
  - `wait_for_release` took any view without the node for its release, and the sequencer drops a silent node from its view.
  - It waited for a lost sequencer only if the view listed a standby, and the successor leaves that list when it takes over.
  - A plan drops the leaving replicas of an absent node, and gave none back to a stopping node that returned. This showed only after the first fix.
- **Fix.** A release is a view change that removes the node, on a connection whose sequencer has answered a heartbeat and so has the node's report. The node waits 5 s for a sequencer unless
  the view has neither another node nor a standby. A stopping node that returns serves the shards on its disk that have no warm replica, as a drained one does. No message changed.
- **Cost.** A node of a larger cluster without a sequencer exits 5 s later. So does one whose release was lost with its connection, since no later view lists it.
- **Limits.** Those of [Y5](Y5-restart-removes-last-warm-replica.md): a takeover that needs more than 5 s ends the wait.
- **Wrong guess.** A slow successor does not reproduce the handoff, because the predecessor serves until it is active. The predecessor's seal must be slow too.
- **Tests.** `stopping_node_keeps_the_last_warm_replica_during_a_handoff` and `stopping_node_keeps_the_last_warm_replica_after_a_pause` in the simulator. Of rollout seeds 0 to 149, 2 failed with the earlier `wait_for_release`; none of 0 to 299 failed with the fix.
