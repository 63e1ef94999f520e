# R3I4: a node that cannot reach the bucket stops serving when the sequencers restart

Status: given up

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** A running node loses its link to the bucket, and every sequencer restarts at its address. The node reports unready, and its writes get 503 although the sequencer is reachable: 4 of 4 runs, and 0 of 4 on release 0.2. Other nodes serve, and a takeover by a running standby is unaffected.
- **Cause.** Since 293270f, `require_own_claim` in `crates/logkv-feed/src/lineage.rs` must read the sequencer's claim from the bucket.
- **Why no fix is possible.** In history A, the sequencer stops and restarts on its bucket. In history B it stops, the bucket is cloned, and a sequencer of the clone starts at the same address ([N3O4](N3O4-running-node-joins-clone.md)).
  The new process has only its bucket's contents, which are equal, so it sends the same messages in both. The histories differ only in which bucket has the new claim, and the node cannot read its own. If it joins in A, it acknowledges in B a write that its store never gets.
  Its latest reads would likewise return the clone's values.
- **Failed attempt** (000380fb, undone). The node relied on another node that had found the claim. That node's endpoint may lead to the clone by then, and the result was worse than this bug ([DL22](DL22-node-vouches-for-clone.md)).
- **Test.** `test_node_without_bucket_forwards_writes_to_restarted_sequencer` in `tests/known_issues`, an expected failure.
