# DL39: a checkpoint that reaches the old bucket after a move replaces its base

Status: fixed in release 0.6, which [never uses a fenced root again](../fenced-roots.md)

- **Found by** an independent model test of the operator's tools, on the running programs, with one delayed PUT and with a sequencer that was paused and resumed after the move.
- **Symptom.** While the old bucket is the standby, `verify` calls its log corrupt, and a backup from it fails. If the upload arrives between the move back and the first sequencer's checkpoint, no sequencer starts, and the other region is fenced. No write is lost.
- **Cause.** `find_newest_checkpoint` prefers any checkpoint to the record's base, even one from before the promotion's epoch. Only the conversion and the promotion delete those, each once.
- **Remedy.** Delete the objects under `checkpoints/state/` of that bucket, as long as no sequencer has run on it since its conversion. Stopping the source's processes, as the steps of a move say, excludes the paused sequencer.
- **Rejected.** The reader could ignore a checkpoint if the record awaits a promotion, or names a promotion in a later epoch. That adds a listing of `copy/records/` to each lookup of a checkpoint in every store,
  and makes takeovers and forced promotions depend on it, so it needs all the fault tests. Deleting such checkpoints again at a sequencer's start and in the follower would only shorten the failure.
- **Tests.** `every_mode_refuses_a_fenced_root_and_changes_nothing` and `test_fenced_root_is_refused_as_a_destination_and_stays_unchanged`.
