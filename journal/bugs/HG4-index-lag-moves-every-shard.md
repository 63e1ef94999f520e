# HG4: an index lag moves every shard to one node

Status: fixed

- **Found by** an independent model test of the placement under load.
- **Symptom.** While the PUTs under `index/` fail for all nodes, one node gets every shard, even a drained one. Warm replicas are dropped, and with the state on disk gets fail.
- **Cause.** Each node reports that it lacks the bucket once its own upload has failed, and a node without an indexer role uploads nothing. `has_bucket` took the last node for the only working one, and `add_working_replica` gave it every shard. The same happened to the first node that recovered.
- **Fix.** While a node's fault is unconfirmed, the view makes every node probe the bucket. The placement acts on the fault only once another node has had no failed or overdue probe for 10 s of it (`BucketFaults`). The choice of the indexer among a shard's replicas is as fast as before.
- **Cost.** A shard whose replicas all lack the bucket gets another 10 s later. Meanwhile each node sends one probe a second. The view and the report each gain a field, so a store in format 4 gets only the wait: there a node that uploads nothing still passes for a working one.
- **Rejected.** A probe by the sequencer needs no new message, but misses a fault that only the nodes share, such as their credentials. A committed manifest as the proof misses an idle node that could take over. A periodic upload by every node costs requests in an idle store.
- **Tests.** `upload_fault_of_all_nodes_moves_no_shard` in the simulator, and the placement scenario "a fault of the bucket that the nodes detect one after another moves no shard". The scenario "a shard whose replicas lack the bucket gets one that has it" now waits for the confirmation.
  `test_index_lag_assigns_no_shard_to_drained_node_in_format_4` in `tests/known_issues` is an expected failure.

## Release 0.6

Format 4 is no longer written: the first sequencer of this release upgrades such a store to format 5, which has the fix. The expected failure needed that write path, and is deleted with it.
