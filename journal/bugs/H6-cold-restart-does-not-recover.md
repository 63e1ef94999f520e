# H6: a loaded cluster does not recover from a cold restart

Status: fixed

**Found by** the project's own fault and load runs.

**Symptom.** After every node restarts with an empty disk under load, a cluster whose state exceeds its memory never recovers ([two-billion-keys.md](../two-billion-keys.md)).
One restart of 500 nodes also collapsed 26 s after it had recovered ([cold-restart.md](../cold-restart.md)).

**Causes.** Heartbeats queued behind the tasks of cold reads, so the sequencer gave the shards of busy nodes to others, which were as busy. A node whose peers answered late also loaded their shards itself.

**Fix.** A node's control connection has a thread of its own. While one of its shards is cold and it has a sequencer, a node forwards only to replicas, as every node of a large cluster does.

**Measured** with `workloads/faults/cold_restart_large_state.toml` and 4,000 watches, on a 32-core machine that ran nothing else, with the eight nodes confined to four cores. One run each, without a violation.
The second build, 0f122dd, also has other fixes.

| Multiple | bfa3bb5: full rate after; sequencer lost | 0f122dd: the same |
|---|---|---|
| 0.12 | 18 s; 11 times | 19 s; never |
| 0.2 | 35 s; 29 times | 35 s; never |
| 0.3 | **Not in 105 s**, with almost no get succeeding; 242 times | 29 s; never |

The times are read from samples 5 s apart. Requests still fail while the nodes are cold. The runs with 2 billion keys and with 500 nodes were not repeated.

**Cost.** A barrier changes threads twice. A cold node that reaches the sequencer but no replica of a shard answers `unavailable` for it.

**Tests.** `node_whose_request_threads_are_saturated_keeps_its_shards` in `crates/logkv-sequencer/tests/log/placement.rs`, and `cold_node_of_a_small_cluster_loads_no_shard_of_other_nodes` in the simulator.
