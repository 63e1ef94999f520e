# H6: a loaded cluster does not recover from a cold restart

Status: partly fixed

**Found by** the project's own fault and load runs.

**Symptom.** After every node restarts with an empty disk under load, a cluster whose state exceeds its memory never recovers ([two-billion-keys.md](../two-billion-keys.md)).
One restart of 500 nodes also collapsed 26 s after it had recovered ([cold-restart.md](../cold-restart.md)).

**Causes.** Heartbeats queued behind the tasks of cold reads, so the sequencer gave the shards of busy nodes to others, which were as busy. A node whose peers answered late also loaded their shards itself.

**Fix.** A node's control connection has a thread of its own. While one of its shards is cold and it has a sequencer, a node forwards only to replicas, as every node of a large cluster does.

**Cost.** A barrier changes threads twice. A cold node that reaches the sequencer but no replica of a shard answers `unavailable` for it.

**Tests.** `node_whose_request_threads_are_saturated_keeps_its_shards` in `crates/logkv-log/tests/log/placement.rs`, and `cold_node_of_a_small_cluster_loads_no_shard_of_other_nodes` in the simulator.
