# N2O4: a standby that survived a restore in place assigned the original's txids again

Status: fixed

- **Found by** an independent model test of the fix of [L12](L12-restore-reuses-txids.md).
- **Symptom.** A standby and a node were paused from just after a backup until after its restore in place. The standby took over, and txid 2 was acknowledged a second time.
- **Cause.** A sequencer read `store` only at its start, so it did not know that it served a backup.
- **Fix.** Each takeover reads `store`. With another secret, the process commits nothing and claims no further epoch. With the same secret and another modification time, it skips the original's txids.
- **Cost.** A GET and a HEAD beside the other reads of a takeover.
- **Test.** `standby_that_survives_the_restore_of_a_backup_commits_nothing` in the log's tests.

**Later change.** Commit c59e9f4e replaced that test by `standby_whose_bucket_now_names_another_store_commits_nothing`.
