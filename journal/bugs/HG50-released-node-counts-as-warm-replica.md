# HG50: a successor counted a released node as a warm replica

Status: fixed

- **Found by** seed 11200324 of the simulator's rollouts, at 501b7d16 and b1df3ce0. It was not repeated with processes.
- **Symptom.** A stopping node was released, a handoff followed before its exit, and the shard's other warm replica was stopped too. The successor released that one at once, so the shard had no warm replica.
- **Cause.** The first node connected to the successor, and repeated its stop and its report. Only the predecessor knew of its release, so the successor took it for a node that waits, and kept it instead of the other.
- **Fix.** Once its wait for the release has ended, for any reason, a node sends no report, so no sequencer places it. No message changed.
- **Rejected.** The roster cannot tell: it has the same absence for a released node and for a stopping one that has lost its connection, which [must return](HG13-stopping-node-releases-last-warm-replica.md).
- **Cost.** The status has no new figures of a node in its last seconds. A node of release 0.4 still reports.
- **Test.** `node_that_a_predecessor_has_released_is_no_warm_replica`, which fails without the fix.
