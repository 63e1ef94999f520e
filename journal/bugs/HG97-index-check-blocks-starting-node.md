# HG97: a slow or failing check of the index keeps a starting node from serving

Status: fixed for the admin token. Open again for every other token, since the second fix of SE24

- **Found by** an independent model test of the fix of [SE24](SE24-starting-node-accepts-lost-revocation.md), on the running programs. It is a regression of that fix.
- **Symptom.** In an intact store without a sequencer, a starting node served no read for any tenant while the GETs of one shard's manifest failed, or while a listing of `index/` took 70 s.
- **Cause.** The search for lost segments was a part of the first reading of the log, so its errors failed that reading. The node also never doubled the listing's timeout of 60 s, as a sequencer does.
- **Fix.** Only a proof of a loss stops the node. The first reading waits 4 s for the search, which then continues in the background, and repeats after an error with a doubled listing timeout.
  If it proves a loss later, the node withdraws the log until a sequencer admits it.
- **Cost.** Until a search that took over 4 s had ended, the node accepted a token whose revocation the log had lost. So revocable tokens and the readiness wait for the search again, which now ends even if a listing takes over 60 s.
- **Test.** `starting_node_serves_the_admin_while_the_search_for_lost_segments_fails_or_is_slow` in `crates/logkv-compute/tests/tokens.rs`.
- **What remains.** Without a sequencer, a starting node serves no tenant until the search ends, although the store is intact. The admin token reads the same key meanwhile.
  Serving tenants earlier is SE24 again, which is worse. No attempt was made to have both.
- **Expected failures.** The two tests in `tests/known_issues/test_nodes_without_sequencer.py`, in which listings of `index/` take 70 s or fail. The read succeeds without a fault, and on release 0.4 with either.
