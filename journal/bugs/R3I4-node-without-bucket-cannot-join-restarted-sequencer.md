# R3I4: a node that cannot reach the bucket stops serving when the sequencers restart

Status: fixed, unless no running node reaches the bucket

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** A running node loses its link to the bucket, and every sequencer restarts at its address. The node reported unready, and its writes got 503 although the sequencer was reachable: 4 of 4 runs, and 0 of 4 on release 0.2.
- **Cause.** Since 293270f, `require_own_claim` in `crates/logkv-feed/src/lineage.rs` must read the sequencer's claim from the bucket, since it may serve a clone ([N3O4](N3O4-running-node-joins-clone.md)).
- **Fix.** A node that has joined tells the sequencer its first epoch. If that is an earlier one, the node has found the new claim in the bucket of its earlier sequencer, so the predecessor used this bucket too.
  The sequencer then says so to later connections, as one that has met its predecessor does. No message changes. A node whose read of the claim hangs connects again after 1 s, and then at doubling intervals.
- **Wrong guess.** An earlier verdict was that the confirmation by another node needs a protocol between nodes.
- **What remains, and why no fix is possible.** In history A, the sequencer stops and restarts on its bucket. In history B it stops, the bucket is cloned, and a sequencer of the clone starts at the same address.
  It sends the same messages in both, and a node that starts later may be the clone's. If no node from before reads the bucket, none can tell them apart, and joining in B loses acknowledged writes.
  A node without the bucket that misses a whole epoch also stays out, as in release 0.2.
- **Tests.** `node_without_the_bucket_joins_a_restarted_sequencer_unless_that_serves_a_clone` in `crates/logkv-sequencer/tests/log/clones.rs`. `test_only_node_without_bucket_joins_restarted_sequencer` in `tests/known_issues` shows what remains.
