# RI3: `verify` approves a backup that cannot be restored

Status: fixed

**Found by** an independent test of the fix of [M1](M1-incomplete-backup-opens.md).

**Symptom.** After `backup` was killed during its verification, `verify` found no problem in the copy, and a restore refused it.

**Cause.** The servers and `backup` checked for `backup-complete`, and the other commands did not.

**Fix.** Every maintenance command checks it when it opens the store. The manual says how to complete such a copy if its source is gone.

**Test.** `maintenance_commands_refuse_a_backup_whose_verification_has_not_ended` in `tests/cluster/stand_in/backup.rs`.
Without the fix, its `verify` prints "no problems".
