# P10: three small broken promises

Status: given up

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A pipeline with about 70,000 small unread messages is closed instead of slowed. With a tenant retention of 3 s or less, a watch's newest resume txid can be below the floor. A shard does not split if its tenants' boundary is inside one values file.
- **Cause.** The `h2` crate sends GOAWAY after that many small DATA frames (`logkv-server/src/connections/mod.rs`). For the other two, see `logkv-compute/src/replica/manager.rs` and `logkv-index/src/indexer/edit.rs`.
- **Test.** `test_stalled_pipeline_with_small_messages_is_slowed`, `test_three_stalled_pipelines_with_small_messages_keep_their_connection` in `tests/known_issues`, expected failures. They show what remains of the pipeline; all else is fixed.

## The pipeline

`h2` charges each unread frame what it lacks to 256 bytes, against half of the connection's window, which is 16 MiB.

- **Partial fix.** The node moves the small frames of a stalled call out of `h2` ([S3](S3-unread-anonymous-responses.md)), so the connection stays open.
  `stalled_pipeline_with_many_small_messages_stays_open` in `crates/logkv-server/tests/isolation` shows it.
- **Remains.** Taking a frame returns its window, so nothing slows the client, and at 12 MiB its call ends with `throttled`.
  A fast client still loses its connection, with one call and frames of 77 bytes, or two calls and frames of 97 bytes.
- **Failed attempt.** With a window of 1 MiB instead of 8 (76b90c8), both cases got every response, but three calls with frames of 29 bytes still lost the connection.
  It made ordinary uploads over distant links time out ([R3K2](R3K2-uploads-time-out-on-distant-link.md)), which is worse, so it was undone.
- **Why no setting removes it.** Enough calls fill the connection's window whatever a stream's is, and the budget is half of that window, so frames below 171 bytes always can exceed it. hyper 1.13 does not expose
  `h2`'s setting for the budget, and returns a frame's window as soon as it is read. Not reading the socket would block the window updates that end the stall.
  A fix needs that setting, or a server that drives `h2` without hyper, which was not attempted.
- **Smaller changes, rejected from the source of `h2` 0.4.21 and hyper 1.13.1, and not built.**
  - A larger connection window raises the budget. With 128 MiB, one call could hold a window of 29-byte frames, but not two calls, and any peer could leave four times as much in a connection.
    hyper's setting would have that cost too: the budget is what bounds the memory of the frames, which no pool counts.
  - Moving frames below 171 bytes, instead of 86, keeps the connection of several calls, but ends with `throttled` a single call that is slowed today.
  - Moving frames as they arrive returns their window, so the call still ends with `throttled`.
  - Withholding the stream's `WINDOW_UPDATE` frames below hyper would slow the client. It needs a parser of the outgoing frames, and the stream's ID, which hyper does not pass to a service.

## The resume txid

This part is fixed. Progress marks followed only the store's retention. Each tenant now gets four in its own, which costs a lookup for each watched tenant every 100 ms while any
tenant's retention is below 8 s. `resume_txid_of_an_idle_watch_stays_above_a_short_tenant_retention` in `crates/logkv-server/tests/isolation` shows it.

## The split

This part is fixed. The split point came from the ends of the image's files, so a boundary inside a file did not count. An image's compaction now also finds the exact boundary
(`logkv-index/src/indexer/median.rs`), which is used if no file's end qualifies. A shard that an earlier release indexed gets it with its next image.
`split_point_may_be_inside_a_file` in `crates/logkv-index/tests/index/cost.rs` shows it.
