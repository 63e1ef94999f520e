# WA26: an isolated node named an expired `previous_txid`

Status: fixed

- **Found by** an independent model's history checker, 5 times in three runs, and reproduced in the simulator.
- **Symptom.** A node that had reached neither a sequencer nor the bucket for over 20 s refused a skipped txid with a `previous_txid` and a `retention_floor_txid` that had expired.
- **Cause.** Only the check of the retention required the view's lease, and the error of a gap returns before it.
- **Fix.** Every error of a point's resolution that names a txid requires the lease. Without it the answer is `unavailable`, as for any other txid.
- **Test.** `isolated_node_names_no_expired_txid_in_the_error_of_a_gap`.
