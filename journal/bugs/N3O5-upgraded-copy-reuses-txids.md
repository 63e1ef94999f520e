# N3O5: a backup that is upgraded before its first write reuses txids

Status: fixed

- **Found by** an independent model test of the fix of [L12](L12-restore-reuses-txids.md), on the running programs.
- **Symptom.** A backup in format 1 was restored and upgraded to format 3. It assigned the original's txid 2 again.
- **Cause.** Only the keys in a descriptor of format 3 marked a backup, so this one recorded itself as an original.
- **Fix.** The object `backup-run-0` marks one too, so it skips and refuses the original's txids. Any other store skips at its first write in format 3 ([R2I7](R2I7-incremental-restore-reuses-txids.md)).
- **Cost.** One more HEAD beside each read of `store`.
- **Test.** `backup_in_format_2_refuses_the_later_txids_of_its_original_once_it_is_upgraded` in `tests/format`.
