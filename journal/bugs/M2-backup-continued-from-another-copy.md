# M2: an interrupted restore is continued from another backup

Status: fixed

**Found by** an independent test of the operator's tools.

**Symptom.** The restore of Tuesday's backup was interrupted, and Monday's was restored to the same root. The command printed "verified up to txid 20", and the copy had Tuesday's deletes.

**Cause.** The marker named the source by `store_id`, which all copies share. The verification accepted any intact log, also one longer than the printed txid.

**Fix.** The marker holds the source's [identity](../store-identity.md), which differs between copies. Identity alone misses a source that was rolled back in place,
so the verification also reads the end of the copy's log, and requires the position and the checksum that the command reports.

**Cost.** A backup that release 0.2 left incomplete cannot be continued, since its marker does not say which copy it is from.

**Tests.** `interrupted_restore_is_not_continued_from_another_backup` and `backup_of_a_source_that_was_rolled_back_does_not_verify_later_segments` in `crates/logkv-index/tests/index/backups.rs`.
