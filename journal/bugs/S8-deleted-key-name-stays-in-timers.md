# S8: a deleted key's name stays in snapshots

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** The name of a deleted key that had a time to live is in every later snapshot, against docs/operations.md#erasure-requests.
- **Cause.** Only a timer that fires removes its entries, which contain the key (`logkv-log/src/record.rs`).
- **Test.** `test_name_of_deleted_key_with_ttl_leaves_bucket` in `tests/known_issues/test_erasure.py`, an expected failure.
