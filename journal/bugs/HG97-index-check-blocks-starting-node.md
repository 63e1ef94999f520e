# HG97: a slow or failing check of the index keeps a starting node from serving

Status: fixed

- **Found by** an independent model test of the fix of [SE24](SE24-starting-node-accepts-lost-revocation.md), on the running programs. It is a regression of that fix.
- **Symptom.** In an intact store without a sequencer, a starting node served no read for any tenant while the GETs of one shard's manifest failed, or while a listing of `index/` took 70 s.
- **Cause.** The search for lost segments was a part of the first reading of the log, so its errors failed that reading. The node also never doubled the listing's timeout of 60 s, as a sequencer does.
- **Fix.** Only a proof of a loss stops the node. The first reading waits 4 s for the search, which then continues in the background, and repeats after an error with a doubled listing timeout.
  If it proves a loss later, the node withdraws the log until a sequencer admits it.
- **Cost.** Until a search that takes over 4 s has ended, the node accepts a token whose revocation the log has lost, as it did before SE24's fix. The search checks the manifest that `watermarks/` names without a listing of `index/`, so it often ends early.
- **Tests.** `starting_node_serves_while_the_search_for_lost_segments_fails_or_is_slow` and `starting_node_stops_serving_once_a_slow_search_proves_a_loss` in `crates/logkv-compute/tests/tokens.rs`.
