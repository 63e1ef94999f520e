# RX1: a node without a sequencer missed the manifests after the last write

Status: fixed

- **Found by** an independent model test of the fix of L16.
- **Symptom.** On an idle store, its uncached reads at a txid were `unavailable` once a merge had deleted its layers.
- **Cause.** A reading of the log without a new txid was ignored, but a manifest's commit has no txid.
- **Fix.** Every reading passes the shard's state on.
- **Test.** `replica_without_a_sequencer_gets_a_manifest_that_follows_the_last_write`.
