# HG8: the upgrade from 0.3 refuses starting clients and cursors

Status: open

- **Found by** an independent model test of the documented upgrade.
- **Symptom.** While half of the nodes run the new release, every serving node refuses a starting client of 0.3 with `unauthenticated`. A node of 0.3 answers a new node's cursor with `history_expired`.
- **Cause.** From reading: a node without a sequencer sends `logkv-store: 0`, and a client of 0.3 keeps its first value. `with_history_id` extends the cursor even in format 3, and 0.3 reads that suffix as another store's identity.
- **Test.** `test_node_without_sequencer_does_not_name_store_0` and `test_cursor_of_store_in_format_3_has_no_history_id` in `tests/known_issues`, expected failures. They check the header and the cursor, and run no program of 0.3.
