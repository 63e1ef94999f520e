# R3I4: a node that cannot reach the bucket stops serving when the sequencers restart

Status: open

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** A running node loses its link to the bucket, and every sequencer restarts at its address. The node reports unready, and its writes get 503 although the sequencer is reachable: 4 of 4 runs, and 0 of 4 on release 0.2. Other nodes serve, and a takeover by a running standby is unaffected.
- **Cause.** Since 293270f, `require_own_claim` in `crates/logkv-log/src/feed/lineage.rs` must read the sequencer's claim from the bucket.
- **Fix.** None was attempted, for lack of time. This is a cost of the fix of N3O4, and breaks no promise.
- **Test.** `test_node_without_bucket_forwards_writes_to_restarted_sequencer` in `tests/known_issues`, an expected failure.
