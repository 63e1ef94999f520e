# G7: replays and admin calls fail in a partition

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** With 2 of 5 nodes cut off from the rest, and all five as endpoints, `logkv history` and admin commands fail. Gets and puts succeed.
- **Cause.** Only pipelines ask another node for the topology (`logkv-client/src/routing/mod.rs`).
- **Test.** `test_rust_replays_succeed_while_minority_is_partitioned` in `tests/known_issues/test_partitions.py`, an expected failure. It shows the replays.
