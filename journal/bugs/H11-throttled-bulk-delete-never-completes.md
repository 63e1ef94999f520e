# H11: expired segments are never all deleted under a rate limit

Status: fixed

- **Found by** an independent model test of release 0.2 on the running programs.
- **Symptom.** If the bucket counts each key of `DeleteObjects` toward its rate limit, as users of S3 report, no deletion pass completes. On a small MinIO, one pass stalls writes and causes failovers.
- **Cause.** A pass sent 100 requests of 1,000 keys at once, hedged each with the priority of a commit, and recorded no progress if one failed. An indexer's deletions repeated all of their names too.
- **Fix.** A `DeletionQueue` deletes in steps of 16 to 4,000 keys, without hedging. A step that fails or takes over 2 s halves the next. The sequencer keeps its queue from pass to
  pass, and a successor finds by binary search where its predecessor stopped. The indexers and the collector use the same queue.
- **Failed attempt.** Ending the pass at each failed step, and doubling after each success: the size oscillated around the limit, and the backoff between passes grew to 30 s.
- **Cost.** A backlog is deleted no faster than 4,000 keys at a time, and delays each checkpoint by up to 10 s and one step. The rate on S3 was not measured.
- **Test.** `throttled_deletion_completes_across_epochs_and_a_restart_without_listing_its_markers` in `crates/logkv-sequencer/tests/log/bulk_deletions.rs`.
