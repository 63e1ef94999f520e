# R2I3: a node cannot join while the bucket fails PUTs

Status: fixed, unless deletions fail too or 32 processes have joined

- **Found by** an independent test of the fixes for copies of a store.
- **Symptom.** A node that started while PUTs failed was ready, and each latest get there failed after 10 s. After a first fix it stayed unready, as did a node that restarted in a full, versioned bucket ([H8](H8-full-bucket-stays-full.md)).
- **Cause.** The first handshake needed a new object ([L17](L17-clone-passes-for-original.md)). Readiness took the failed handshake for the absence of every sequencer.
- **Fix.** After any failure of the node's PUT, the sequencer creates the object. A node is unready while its test runs or keeps failing.
  If that PUT fails too, a deletion is the proof: the holder keeps 32 *spare objects* with random names, the node deletes one, and the holder must see it disappear.

| Hazard | Rule |
|---|---|
| Another process deletes the same name | Only its creator hands it out, to one connection. After an error it is not used again |
| It was already lost | The holder finds it first |
| A successor has deleted it | The holder then requires that the next claim is absent |
| A clone's node, or one that cannot delete, uses them up | One that survives a successful DELETE is used again, and the node tests a DELETE before it asks |

- **Rejected.** A read-only connection, as in release 0.3: a clone's node answers with the original's values. Deleting a part of the reserve: a full bucket has spent it, and other processes delete the same names.
- **Cost.** 33 small PUTs, one listing and one deletion for each epoch, in the background. Release 0.4 closes the connection at the new message, where it failed anyway.
- **What remains, and why no fix is possible.** An idle store's bucket and its clone answer every read alike, so only a change tells them apart. With neither PUTs nor DELETEs there is none, and without PUTs their number is finite.
- **Tests.** `only_nodes_of_the_original_join_while_neither_side_can_create_an_object` and `spare_object_that_another_process_deletes_admits_no_node_of_a_clone` in `crates/logkv-sequencer/tests/log/clones.rs`, and `node_whose_puts_fail_joins_the_sequencer` in `crates/logkv-compute/tests/tokens.rs`.
  The two tests that expected no join without PUTs now also fail the deletions or remove the spare objects. `test_node_joins_while_bucket_fails_puts_and_deletions` in `tests/known_issues` shows what remains.
