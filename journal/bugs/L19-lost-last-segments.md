# L19: the loss of the last segments went unnoticed although the index proved it

Status: partly fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** After segments beyond the newest checkpoint were deleted from outside, acknowledged keys vanished and
txids were reused. `verify` and `backup` exited with 0.

**Cause.** Recovery and both commands consulted only checkpoints and `log/`.

**Fix.** No manifest may end beyond the log. `verify`, `backup`, `rebuild-index` and a starting sequencer check all of
them, and the sequencer exits with the name of the first lost segment. Its first version checked only 10,000 objects,
for 10 s, and started if the bucket failed. It now repeats a check that fails. One that takes over 10 s continues
beside the running sequencer, because waiting for it kept versioned stores down ([R2I2](R2I2-delete-markers-stop-sequencer-start.md)).
Until it ends, or if it then fails, such a sequencer hides the loss and reuses its txids. That is open.

**Survivors.** A standby that has seen a lost segment claims no further epoch, and a node that has seen one stops serving
and names the loss ([L9](L9-node-joins-restored-copy.md)). The node does not stop the new sequencer, because it cannot tell
a loss from a deliberate restore, which one forgotten node must not undo.

**What else remains, and why no fix is possible.** If no surviving object or process records a segment, the bucket is byte for byte
one in which that segment was never written. A second copy of each commit would only have to be deleted too. The guarantees
assume that only logkv deletes objects, and bucket versioning makes such a deletion reversible.

**Cost.** A sequencer's start lists all of `index/`, in up to 10 parallel sequences of one request per 1,000 objects, and
reads each manifest. A takeover by a running standby takes nothing more.

**Test.** `index_proves_the_loss_of_the_last_segments` in the cluster tests.

`test_loss_of_newest_segment_is_reported` and `test_loss_of_indexed_segments_is_reported_while_listings_are_slow` in `tests/known_issues`
show what is still open, as expected failures.
