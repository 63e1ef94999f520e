# DL10: new writes preceded the report of lost segments

Status: fixed

- **Found by** an independent model test of the operator's tools, as [N3O10](N3O10-late-check-makes-loss-permanent.md), whose rest became a stated limit.
- **Symptom.** The last segments were lost, a manifest proved it, and listing `index/` took over 10 s. The sequencer began an epoch before it reported the loss, after which the segments could not be put back.
- **Cause.** The start waited only 10 s for that listing if the store had a checkpoint, so that delete markers could not keep a store down ([R2I2](R2I2-delete-markers-stop-sequencer-start.md)).
- **Fix.** A sequencer always waits for the check before it stands by or claims, and the late check is removed. In R2I2 a start never ended, because each page timed out after 60 s. That timeout now doubles with each failure, to over 4 hours.
- **Cost.** In a versioned bucket that keeps its delete markers, every start of a sequencer takes as long as that listing. R2I2 measured 26 s for 1.2 million markers. A takeover by a running standby takes no longer.
- **Not built.** Holding back only the acknowledgements: a new epoch's first segment or read already makes the loss permanent. Markers with predictable names, which an indexer creates before each manifest,
  would need no listing, but cost PUTs for each flush, and the indexers of release 0.4 write none.
- **Tests.** `start_waits_until_a_slow_listing_of_the_index_has_ended` and `loss_is_reported_before_the_start_although_listings_of_the_index_time_out` in `src/roles/sequencer.rs`.
  `sequencer_serves_only_after_a_slow_listing_of_the_index` in the cluster tests replaces the test of R2I2, which required the opposite.
