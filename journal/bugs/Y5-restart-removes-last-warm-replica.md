# Y5: the documented rolling restart removed a shard's last warm replica

Status: fixed

- **Found by** independent testing of release 0.3. With empty disks, 9.5% of the gets failed while the status named no problem.
- **Cause.** Readiness and the status ignored warmth, and a node exited 3 s after SIGTERM whatever it held.
- **Fix.** The sequencer releases a stopping node only once each of its warm shards has another warm replica ([placement-facts.md](../placement-facts.md)).
- **Limits.** SIGKILL and a second signal end the wait. So does a sequencer that stays unreachable, or the absence of any running or recently stopped node, which is a shutdown of the cluster.
- **Tests.** `rollout_seeds_keep_a_warm_replica_of_every_shard` in the simulator, and every scenario of the placement, whose model checks the invariant at each step.
