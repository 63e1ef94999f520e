# RI4: a backup that is continued after an upgrade keeps the live secret

Status: fixed

**Found by** an independent test of the fix of [S4](S4-backup-holds-the-secret.md).

**Symptom.** A backup of format 2 was interrupted, and continued after `upgrade-format 3`. The copy had format 3, the original's secret and no gap in its txids.

**Cause.** The first run chose the copy's object `store`, by the format at its start.

**Fix.** The first run always proposes a new secret, and the format of the copied state decides. A destination that already has the old object is refused.

**Test.** `backup_that_is_continued_after_an_upgrade_does_not_keep_the_secret` in `crates/logkv-index/tests/index/backups.rs`.
If the first run chooses the secret, it fails because a destination with the old object is accepted.

**Later change.** Commit c59e9f4e removed a backup's own secret, and that test. `backup_lacks_the_secret_and_verifies_the_tokens_of_earlier_releases` tests the present fix, that of [SE1](SE1-backup-signs-tokens-after-upgrade.md).
