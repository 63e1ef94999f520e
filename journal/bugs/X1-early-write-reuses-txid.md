# X1: a write that precedes the upgrade's commit reuses a lost txid

Status: fixed

- **Found by** an independent model test of restores.
- **Symptom.** A restored backup in format 2 that started with `--upgrade-format 3` acknowledged its original's next txid again, in 8 of 16 restores.
- **Cause.** The sequencer proposed the upgrade at its start, but skipped txids only if the *committed* format was 3. Writes are admitted before the first segment commits.
- **Fix.** No code that assigns txids reads the format. Every segment is in format 4 ([format-4.md](../format-4.md)).
- **Test.** `write_that_precedes_the_first_commit_on_a_backup_gets_no_txid_of_the_original` in `tests/format`, on backups that releases 0.2 and 0.3 wrote.
