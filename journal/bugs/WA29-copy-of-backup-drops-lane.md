# WA29: a copy of a backup took the lane of its running original

Status: fixed

- **Found by** an independent model test of the fix of [WA23](WA23-restored-store-and-backup-share-a-lane.md), on the running programs.
- **Symptom.** A restored or promoted store is backed up before its first write, and that backup is restored with `logkv backup`. Both stores took the upper lane, and one txid named two writes after 10 handoffs.
- **Cause.** A run recorded its source's lane only if that source was opened, so the copy of a backup dropped the backup's tag.
- **Fix.** The copy of a backup takes the lane that the backup itself would take.
- **Cost.** Such a run reads the source's state once more at its start.
- **Test.** `copy_of_a_backup_keeps_the_lane_opposite_to_a_restored_original`.
