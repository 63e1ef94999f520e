# P10: three small broken promises

Status: partly fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A pipeline with about 70,000 small unread messages is closed instead of slowed. With a tenant retention of 3 s or less, a watch's newest resume txid can be below the floor. A shard does not split if its tenants' boundary is inside one values file.
- **Cause.** The `h2` crate sends GOAWAY after that many small DATA frames (`logkv-server/src/connections/mod.rs`). For the other two, see `logkv-compute/src/replica/manager.rs` and `logkv-index/src/indexer/edit.rs`.
- **Test.** `test_pipeline_with_small_unread_messages_is_slowed` in `tests/known_issues`, an expected failure. It shows what remains of the pipeline.

## The pipeline

This part is partly fixed. The node moves the small frames of a stalled call out of `h2` ([S3](S3-unread-anonymous-responses.md)), so the connection stays open.
`stalled_pipeline_with_many_small_messages_stays_open` in `crates/logkv-server/tests/isolation` shows it.

Taking a frame returns its window, so nothing slows such a client. At 12 MiB its call ends with `throttled`. Slowing it needs a smaller window or a larger budget of frames, and hyper
sets neither for one stream. A client that sends 70,000 frames within 0.5 s of the stall can still lose its connection, as can one that fills the windows of several calls with
frames of 86 to 170 bytes.

## The resume txid

This part is fixed. Progress marks followed only the store's retention. Each tenant now gets four in its own, which costs a lookup for each watched tenant every 100 ms while any
tenant's retention is below 8 s. `resume_txid_of_an_idle_watch_stays_above_a_short_tenant_retention` in `crates/logkv-server/tests/isolation` shows it.

## The split

This part is fixed. The split point came from the ends of the image's files, so a boundary inside a file did not count. An image's compaction now also finds the exact boundary
(`logkv-index/src/indexer/median.rs`), which is used if no file's end qualifies. A shard that an earlier release indexed gets it with its next image.
`split_point_may_be_inside_a_file` in `crates/logkv-index/tests/index/cost.rs` shows it.
