# L15: a deposed sequencer undid a deletion on a node

Status: fixed

- **Found by** an independent model test of the sequencer.
- **Symptom.** A node that had read a tenant's deletion from the bucket returned the deleted value at a later txid, once the old sequencer resumed.
- **Cause.** A node accepted any sequencer of its last connection's epoch, and that sequencer's view replaced the newer one from the bucket.
- **Fix.** A node refuses a welcome from an epoch before the one that it has read. The epoch is not enough: a welcome of the same epoch can wait in the
  network while the node reads the bucket. So it also connects again if the settings or the floor changed during the attempt.
- **Cost.** After an outage of several seconds, a node may need a second connection attempt.
- **Test.** `deposed_sequencer_does_not_undo_a_deletion_that_the_node_has_read`.
