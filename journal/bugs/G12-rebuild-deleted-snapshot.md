# G12: `rebuild-index` committed references to deleted snapshots

Status: partly fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** `verify` and `backup` failed after a successful rebuild. The command also failed on a copy whose
original was running.

**Cause.** A round continued the manifest of the previous one, whose oldest window the indexer had dropped and deleted
meanwhile.

**Fix.** Before each commit, the command drops the windows before the shard's oldest snapshot. The commit names the
manifest of that same state, so a later deletion refuses it. The failure on a copy remains.

**Test.** `rebuild_references_no_snapshot_that_expired_meanwhile` in the index tests.
