# DL23: `promote --force` took an expired segment for the end of the log

Status: fixed

- **Found by** an independent model test of the fix of [DL19](DL19-forced-promotion-gives-up-on-refusal.md), on the running programs.
- **Symptom.** With expired segments, and failing listings or GETs of checkpoints, it stopped a serving source and exited with 0. The copy lacked 181 of 186 writes.
- **Cause.** Only the newest checkpoint showed the expiry. The run tolerated the failure to read that, and took the expired slot's 404 for the log's end.
- **Fix.** Segments expire in order. Without the checkpoint, the run therefore reads the copy's last segment in the source. If that is absent, it fails before the fence and names `--through`,
  unless a listing shows no checkpoint above the copy's end.
- **Cost.** One GET. Without listings, the run also refuses a current copy of an idle source whose last segment has expired or is lost. `--through` then opens it.
- **Failed attempt.** For every source, the check refused a lagging sibling copy, which never had that segment. It now applies only to a source that the run would fence.
- **What remains.** From reading: the check is skipped if that GET, or the reading of the log, also fails for its whole timeout. A pass of the expiry can briefly have deleted the next segment but not the last one.
- **Test.** `expired_segments_prevent_the_fence_without_listings_or_checkpoints` in `promotions/completeness.rs` failed without the fix.
