# G12: `rebuild-index` committed references to deleted snapshots

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** `verify` and `backup` failed after a successful rebuild. The command also failed on a copy whose
original was running.

**Cause.** A round continued the manifest of the previous one, whose oldest window the indexer had dropped and deleted
meanwhile.

**Fix.** Before each commit, the command drops the windows before the shard's oldest snapshot. The commit names the
manifest of that same state, so a later deletion refuses it.

The last claim of a copy names the sequencer of its original, and the command took its open port for a sequencer that
still recovers. It now starts its own if the handshake shows another store.

**Test.** `rebuild_references_no_snapshot_that_expired_meanwhile` in the index tests.
`index_of_a_backup_is_rebuilt_beside_its_original` in the cluster tests.
