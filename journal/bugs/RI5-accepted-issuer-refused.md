# RI5: a restored store's node refused the issuer ID that its own error advised

Status: fixed

- **Found by** an independent test of the fix of [S4](S4-backup-holds-the-secret.md), of which it was a regression.
- **Symptom.** After a restore in format 3, a node exited with 2 on that `LOGKV_ACCEPTED_TOKEN_ISSUERS`, so no token of the original worked.
- **Cause.** The ID had grown to 32 digits, and `parse_issuer_id` (`src/roles/compute.rs`) required 16. The tests of S4 set the node's configuration directly.
- **Fix.** The option accepts that ID.
- **Test.** `test_backup_accepts_the_issuer_that_its_refusal_names`, which goes through the program.

**Later change.** Commit c59e9f4e removed the accepted issuers, and that test.
