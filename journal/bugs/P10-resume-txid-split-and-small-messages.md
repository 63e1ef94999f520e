# P10: three small broken promises

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A pipeline with about 70,000 small unread messages is closed instead of slowed. With a tenant retention of 3 s or less, a watch's newest resume txid can be below the floor. A shard does not split if its tenants' boundary is inside one values file.
- **Cause.** The `h2` crate sends GOAWAY after that many small DATA frames (`logkv-server/src/connections/mod.rs`). For the other two, see `logkv-compute/src/replica/manager.rs` and `logkv-index/src/indexer/edit.rs`.
- **Test.** `test_pipeline_with_small_unread_messages_stays_open` in `tests/known_issues/test_client_transport.py`, an expected failure. It shows the pipeline.

## The resume txid

This part is fixed. Progress marks followed only the store's retention. Each tenant now gets four in its own, which costs a lookup for each watched tenant every 100 ms while any
tenant's retention is below 8 s. `resume_txid_of_an_idle_watch_stays_above_a_short_tenant_retention` in `crates/logkv-server/tests/isolation` shows it.

## The split

This part is fixed. The split point came from the ends of the image's files, so a boundary inside a file did not count. An image's compaction now also finds the exact boundary
(`logkv-index/src/indexer/median.rs`), which is used if no file's end qualifies. A shard that an earlier release indexed gets it with its next image.
`split_point_may_be_inside_a_file` in `crates/logkv-index/tests/index/cost.rs` shows it.
