# N3O10: a late check of the index made a repairable loss permanent

Status: partly fixed

The reported case is fixed. What remains is the case that L19 gives up.

- **Found by** an independent model test of the operator's tools. It is a cost of the fix of [R2I2](R2I2-delete-markers-stop-sequencer-start.md).
- **Symptom.** The checkpoints and the last segments were deleted from outside, and the listing of `index/` took 15 s. The sequencer started an epoch after 10 s, and only then exited with the loss. The restored segments counted as late uploads.
- **Cause.** The start waited 10 s for the check, whether or not anything else vouched for the log's end.
- **Fix.** That limit applies only to a new store, and to one that has a checkpoint. A sequencer never deletes the last checkpoint, so a store without one waits for the check and claims no epoch meanwhile.
- **What remains.** If a checkpoint survives that the log reaches, and the listing takes over 10 s, an epoch still starts before the loss is found. That takes the loss of only the segments of the last 3 s after a flush of them, or the return of an older checkpoint.
  It is the open case of [L19](L19-lost-last-segments.md). Waiting in that case too is R2I2 again. An object for each flush that one listing finds would close it; that was not attempted.
- **Cost.** A store that has lost all of its checkpoints, and whose index cannot be listed within 60 s a page, starts only after a checkpoint is restored or the delete markers expire. The sequencer logs that every 10 s.
- **Test.** `start_waits_for_the_index_only_if_the_store_has_lost_its_checkpoints` in `src/roles/sequencer.rs`. `test_loss_of_indexed_segments_is_reported_while_listings_are_slow` in `tests/known_issues` shows what remains.
