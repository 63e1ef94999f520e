# M6: an overlapping backup damages a verified copy

Status: fixed

**Found by** an independent test of the operator's tools, with two runs of one command.

**Symptom.** The first run verified its copy. The second had read a later state, and added segments with gaps beyond that copy's end, so it could not be restored.

**Cause.** A run took any marker for that of a dead run, and nothing ordered the two.

**Fix.** Each run creates the next of a sequence of markers, and copies a state only if its marker was still the last after it had read that state. Late writes are then part of the
log that the later run copies. Completion is a marker too. [store-identity.md](../store-identity.md#backups) has the argument and the rejected designs.

**Cost.** Two HEADs for each round. Of two live runs the later one fails.

**Test.** `overlapping_backups_leave_exactly_the_txid_that_one_of_them_reports` in `crates/logkv-index/tests/index/backups.rs` delays each phase of either run, with 72 seeds.
