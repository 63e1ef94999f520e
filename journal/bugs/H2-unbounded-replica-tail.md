# H2: a replica without the bucket kept its whole tail

Status: fixed

- **Found by** an independent model test of recorded histories.
- **Symptom.** The replica's memory grew with every write, while `status` was healthy.
- **Cause.** Only a loaded manifest trims a tail. Backpressure follows the committed watermark, which the other replica advanced.
- **Fix.** After 10 s without its manifest, a replica reports the problem `manifest` and leaves its reads to the others. Once the indexed part of its
  tail is also as large as a flush, it starts again from the committed watermark.
- **Rejected.** Trimming in place needs a guard against every older manifest that is still loading, whereas a restart uses the path of a new replica.
  A restart after 10 s regardless of size would keep a slow bucket from ever completing a load.
- **Cost.** Each restart fetches the shard's unindexed tail from the sequencer again.
- **Test.** `replica_that_cannot_load_manifests_is_reported_and_keeps_a_bounded_tail`.
