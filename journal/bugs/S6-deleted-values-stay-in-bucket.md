# S6: a deleted tenant's values stay in the bucket

Status: fixed

- **Found by** an independent model test of release 0.2 on the running programs.
- **Symptom.** The values stay past every bound of docs/tenants.md, and status names no problem. Four triggers each showed it: a sequencer restart of 4 s, an indexer that was paused for 45 s, a layer upload that took effect 60 s late, and a `rebuild-index` on the live cluster.
- **Cause.** Pending deletions existed only in memory, and the collector listed a shard once for each generation. The sequencer had the same mistake: it deleted each segment once, so a late upload stayed.
- **Fix.** Periodic passes derive the garbage from the bucket and the log. [garbage-collection.md](../garbage-collection.md) has the design, the safety argument and the rejected options.
  The sequencer also lists the log below its deleted part, and deletes whatever is no seal (`checkpoints/late_uploads.rs`).
- **Cost.** The listings, every 1% of the retention (10 s to 6 h). In a versioned bucket, which keeps deleted values anyway, the log is listed only after each 6 h of an epoch, because that
  crosses every delete marker. An object that arrives after the bound goes with the next passes.
- **Tests.** The simulator's `index::erasure`, and `segment_whose_upload_takes_effect_after_its_deletion_is_deleted_again` in `crates/logkv-sequencer/tests/log/bulk_deletions.rs`.
