# HG8: the upgrade from 0.3 refused starting clients and cursors

Status: fixed

- **Found by** an independent model test of the documented upgrade.
- **Symptom.** While half of the nodes ran the new release, every serving node refused a starting client of 0.3 with `unauthenticated`. A node of 0.3 answered a new node's cursor with `history_expired`.
- **Cause.** A node without a sequencer sent `logkv-store: 0`, and a client of 0.3 keeps its first value. `with_history_id` extended the cursor even in format 3, and 0.3 reads that suffix as another store's identity.
- **Fix.** A node without a claim omits `logkv-store`. A cursor gets its history ID only from format 4 on.
- **Cost.** Another store does not recognize a cursor that was issued before the upgrade as foreign, as with the cursors of 0.3.
- **Tests.** `node_that_has_met_no_sequencer_sends_no_store_header` and `node_without_sequencer_issues_cursors_that_release_0_3_accepts`. They run no program of 0.3; the finder's two scripts do, and pass.
