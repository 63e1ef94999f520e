# N2O5: `backup` wrote into a copy that was completed by hand

Status: fixed

- **Found by** an independent model test of the procedure for an interrupted backup whose source is gone.
- **Symptom.** An operator created `backup-complete` and started a cluster on the copy. When the source returned, the repeated `backup` mixed the two logs, and the copy served nothing after its next restart.
- **Cause.** `backup` recognized a complete copy only by its last marker, and every other process by `backup-complete`.
- **Fix.** A run refuses a root with `backup-complete`, before it creates a marker and whenever it confirms its ownership.
- **Test.** `backup_changes_nothing_in_a_copy_that_an_operator_has_completed` in the index tests.
  Without the fix, it fails because the repeated backup succeeds.

**Later change.** Commit 26b80efc removed that test. An object `backup-complete` no longer completes a copy.
