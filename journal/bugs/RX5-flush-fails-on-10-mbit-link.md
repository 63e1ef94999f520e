# RX5: a flush does not complete on a link of 10 or 20 Mbit/s

Status: fixed

- **Found by** an independent test of the fix of [H4](H4-slow-flush-restarted.md), on the running programs.
- **Symptom.** At 10 Mbit/s, a burst of 40 MB needs 32 s of the link. After 300 s and 379 MB of uploads it is still unindexed, as in release 0.2, and status says that the node cannot use the bucket. With two nodes at 20 Mbit/s, a tail of 60 MB was unindexed 180 s after a fault. At 100 Mbit/s the burst is indexed within 10 s.
- **Cause.** By reading: a flush's window never falls below 32 MiB (`logkv-storage/src/transfer_window.rs`), so its files share the link and time out together. An attempt's timeout ignores its progress (`run_attempts` in `client.rs`), and each replacement of the indexer restarts the series of timeouts.
- **Fix.** A timeout lowers the uploads in flight of that priority to half of what completed during the attempt, down to one (`logkv-storage/src/upload_limit.rs`). An attempt gets three times
  the time per byte of the last one, down to 1 Mbit/s. Both outlive an indexer, and later uploads undo them ([R2E1](R2E1-serial-uploads-after-timeout.md)).
- **Rejected.** A timeout on a lack of progress, as for downloads: `object_store` does not show how much of a body was sent, and the kernel accepts megabytes of it at once.
- **First attempt.** With a time per byte from completed uploads only, the burst took 120 s and 142 MB. It now takes 100 s and 124 MB (sampled every 10 s).
- **Cost.** The first two indexers are still replaced, after 20 and 40 s, and their uploads are lost. After an outage, an upload that the bucket has swallowed can hold up
  the others of its priority for 5 s plus 8 s for each MB.
- **Tests.** `uploads_complete_on_a_slow_link_and_repeat_few_bytes` and `uploads_are_concurrent_again_once_the_link_is_fast`.
