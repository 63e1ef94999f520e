# L19: the loss of the last segments went unnoticed although the index proved it

Status: the rest is a stated limit

[DL10](DL10-writes-precede-report-of-lost-segments.md) has since removed the limit of 10 s, the late check and their tests: a sequencer always waits for the listing.

A loss that the index proves is reported. The rest cannot be.

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** After segments beyond the newest checkpoint were deleted from outside, acknowledged keys vanished and
txids were reused. `verify` and `backup` exited with 0.

**Cause.** Recovery and both commands consulted only checkpoints and `log/`.

**Fix.** No manifest may end beyond the log. `verify`, `backup`, `rebuild-index` and a starting sequencer check all of
them, and the sequencer exits with the name of the first lost segment. Its first version checked only 10,000 objects,
for 10 s, and started if the bucket failed. It now repeats a check that fails. One that takes over 10 s continues
beside the running sequencer, because waiting for it kept versioned stores down ([R2I2](R2I2-delete-markers-stop-sequencer-start.md)).
A store without a checkpoint waits for it ([N3O10](N3O10-late-check-makes-loss-permanent.md)). Until it ends, the sequencer of any other hides a loss that the hint under `watermarks/` does not lead to. It repeats a late check that fails, and in format 3 it reuses no txid ([R2I7](R2I7-incremental-restore-reuses-txids.md)).
Its first write then passes the manifest's txid, so a manifest in one of the last 8 gaps proves a loss too, once a checkpoint has that gap.

**Survivors.** A standby that has seen a lost segment claims no further epoch, and a node that has seen one stops serving
and names the loss ([L9](L9-node-joins-restored-copy.md)). The node does not stop the new sequencer, because it cannot tell
a loss from a deliberate restore, which one forgotten node must not undo.

**What remains, and why no fix is possible.** In history A, a write is acknowledged, every process stops, and all objects since the write are deleted. In history B the write was never sent. The buckets are equal, and a get
must fail in A and be "not found" in B. A second object for each commit would detect the loss of only one of the two. It must follow the segment, or a crash would look like a loss, so it doubles the commit latency; it was not built.

With a slow listing, A has a manifest beyond the log and B is intact. Every request that has been answered is the same in both, so the sequencer either waits in both or serves in both.
Waiting was the first fix, and kept intact stores down without end. The hint tells A from B, unless it was deleted too or had not been written yet.

**Cost.** A sequencer's start lists all of `index/`, in up to 10 parallel sequences of one request per 1,000 objects, and
reads each manifest. A takeover by a running standby takes nothing more.

**Test.** `index_proves_the_loss_of_the_last_segments` in the cluster tests, and `manifest_among_skipped_txids_proves_a_loss` in the index's. `loss_is_reported_before_the_start_although_listings_of_the_index_time_out` is in `src/roles/sequencer.rs`.
`loss_of_indexed_segments_is_found_without_a_listing_of_the_index` in `tests/format` times out without the hint.

`test_loss_of_newest_segment_is_reported` in `tests/known_issues` shows what is still open, as an expected failure.

## Review by a model that did not write the argument

- **Equal buckets: holds.** I looked for objects that survive such a loss and that recovery ignores. A later segment records the committed end, and `find_verified_end` uses it. A seal beyond the missing slot proves nothing,
  because a successor seals several slots at once and may crash between them.
- **The slow listing: holds.** It needs the segments, the newest checkpoint and the hint to be deleted, an older checkpoint to be put back, and about a million delete markers.

Both break the assumption that only logkv deletes objects. Only a witness outside the bucket can do more: a client that has seen a lost txid, or a second bucket.
