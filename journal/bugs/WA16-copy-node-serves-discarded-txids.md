# WA16: a node on the copy answered at txids that `--through` had discarded

Status: fixed

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** After `promote --through` had exited, it did so for 0.5 s, or for 18 s while its bucket requests stalled.
- **Cause.** A node learns of the promotion only by polling the copy's record, and the command did not wait for its lease.
- **Fix.** The lease ends at most 19 s after the start of a reading that found no record `Promoting`. A run that discards segments opens the copy only 20 s after it has seen that record. A node that has
  read a backup beyond the end of its promotion refuses to join its cluster.
- **Rejected.** Waiting only until the record's `complete_time` is 20 s old: it depends on the bucket's clock, and a node on a backup has a lease without it.
- **Cost.** `--through` takes 20 s longer, during which neither region serves.
- **Test.** `test_node_that_misses_a_promotion_through_a_txid_serves_no_discarded_txid`.
