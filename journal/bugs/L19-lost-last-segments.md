# L19: the loss of the last segments went unnoticed although the index proved it

Status: partly fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** After segments beyond the newest checkpoint were deleted from outside, acknowledged keys vanished and
txids were reused. `verify` and `backup` exited with 0.

**Cause.** Recovery and both commands consulted only checkpoints and `log/`.

**Fix.** No manifest may end beyond the log. `verify`, `backup` and `rebuild-index` check all of them, and a starting
sequencer exits with the name of the first lost segment. What remains: the sequencer checks only the first 10,000
objects of `index/`, for at most 10 s, and starts if the bucket fails that check. Segments that were not indexed yet
leave no proof at all.

**Cost.** A sequencer's start takes up to 10 more listings, a read of each manifest in them, and a search for the log's
end. A takeover by a running standby takes nothing more.

**Test.** `index_proves_the_loss_of_the_last_segments` in the cluster tests.

`test_loss_of_newest_segment_is_reported` in `tests/known_issues` shows what is still open, as an expected failure.
