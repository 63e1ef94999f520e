# HG4: an index lag moves every shard to one node

Status: open

- **Found by** an independent model test of the placement under load.
- **Symptom.** While the PUTs under `index/` fail for all nodes, one node gets every shard, even a drained one. Warm replicas are dropped, and with the state on disk gets fail.
- **Cause.** From reading: each node reports that it lacks the bucket once its own upload has failed, and a node without an indexer role uploads nothing. `has_bucket` takes the last node for the only working one, and `add_working_replica` gives it every shard.
- **Test.** `test_index_lag_assigns_no_shard_to_drained_node` in `tests/known_issues`, an expected failure.
