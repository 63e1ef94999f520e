# G7: replays and admin calls failed in a partition

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** With 2 of 5 nodes cut off from the rest, and all five as endpoints, `logkv history` and admin commands failed. Gets and puts succeeded.
- **Cause.** Each of the two nodes held the call for 10 s. Only pipelines asked another node for the topology.
- **Fix.** A call that waits for 1 s asks for the topology too. Unless that lists its node, the call is also sent to another node every 2 s ([G6](G6-paused-node-behind-proxy.md)).
  This needs no topology, so it works with `is_direct`.
- **Test.** `replays_and_admin_calls_leave_a_partitioned_minority` in `crates/logkv-server/tests/isolation/client_paths.rs`.
