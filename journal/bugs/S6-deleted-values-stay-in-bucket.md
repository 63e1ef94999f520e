# S6: a deleted tenant's values stay in the bucket

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** The values stay past every bound of docs/tenants.md, and status names no problem. Four triggers each showed it: a sequencer restart of 4 s, an indexer that was paused for 45 s, a layer upload that took effect 60 s late, and a `rebuild-index` on the live cluster.
- **Cause.** Pending deletions exist only in memory (`logkv-index/src/indexer/mod.rs`), and the collector lists a shard once for each generation (`indexer/collector.rs`).
- **Test.** `test_late_layer_upload_is_deleted` in `tests/known_issues/test_erasure.py`, an expected failure.
