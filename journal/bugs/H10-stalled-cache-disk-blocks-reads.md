# H10: a stalled cache disk fails reads through healthy nodes

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** While one node's cache file completes no I/O, gets through the other nodes fail after 10 s, without end. `/readyz` and status report nothing.
- **Cause.** No disk operation has a timeout (`logkv-storage/src/cache/object.rs`).
- **Test.** `test_stalled_cache_disk_fails_no_read_through_other_nodes` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure.
