# R2I3: a node cannot join while the bucket fails PUTs

Status: fixed, unless deletions fail too or the holder has no spare object left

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

## After the epoch has ended

- **Found by** an independent model test of this fix, on the running programs.
- **Symptom.** After about 8 s without PUTs, the holder ends its epoch. A node that started then passed the test and served reads at a txid, but answered `/readyz` with 503 until PUTs returned.
- **Cause.** Readiness took each connection that waits at a sequencer process for a recovery, which needs the bucket's request rate. A process that cannot create its claim recovers nothing.
- **Fix.** Such a connection makes the node unready only while the newest claim has no segment.
- **Cost.** A starting node that waits at a sequencer process makes one more listing with each lookup of the claims, until it finds a segment.
- **Failed attempt.** Taking that epoch from the node's own reading of the log: a waiting node starts none, so that it leaves the bucket to the recovery.
- **Tests.** `node_becomes_ready_after_an_outage_of_puts_has_ended_the_epoch`, and `starting_node_is_unready_while_a_sequencer_recovers_the_log` for the rule that stays, in `crates/logkv-compute/tests/tokens.rs`.

## A new holder has no spare objects

The same test showed this, and it is open. A holder creates its spare objects one by one after its recovery, and none while the bucket is full. An outage that begins before or during that leaves fewer than 32, or none.

- **Rejected.** Deleting the predecessor's objects last gains nothing, since only their creator hands them out, and only while the next claim is absent.
  Inheriting them breaks the first rule of the table: the predecessor may have given one to a process whose DELETE is still in flight, which would admit a clone's node.
- **Not built.** Concurrent PUTs would shorten that time. Spare objects from the reserve would serve a full bucket, but each epoch would spend space that its claim and segments need.
