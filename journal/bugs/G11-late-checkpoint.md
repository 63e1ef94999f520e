# G11: a late checkpoint defeated `rebuild-index`

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** After the command deleted a corrupt checkpoint, recovery took an old one whose segments had expired,
and the store stayed down.

**Cause.** A deposed sequencer's upload can arrive after its successor has listed the checkpoints, and later listings
stop at a terminator before it.

**Fix.** `rebuild-index` also deletes the checkpoints that are older than that of the last deletion of segments. Until
it runs, a late checkpoint stays in the bucket.

**Attempts and wrong guesses.** Letting every recovery take the newer of `checkpoints/state/` and `snapshots/log/`
worked, but added a LIST to each takeover.

**Test.** `late_checkpoint_does_not_hide_that_of_the_last_deletion` in the log tests.
