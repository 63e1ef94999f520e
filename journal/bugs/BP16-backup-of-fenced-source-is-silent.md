# BP16: a backup of a fenced source did not say so

Status: no promise was broken. Only a notice was added, and the exit code is unchanged

- **Found by** an independent model test of promotion, on the running programs.
- **Symptom.** After a planned move, a scheduled `backup --incremental` that still named the old bucket reported success, although the store's later writes were elsewhere.
- **Cause.** A fenced store is a valid source, and the report had only its txid.
- **The promise.** A backup has every write that its source acknowledged before the start, and this one has. The later writes are those of another bucket, which the command does not name.
  The documents of 0.4 already prescribe a backup of a fenced source, and say that its other followers must name the promoted copy. A second model read both, and found no broken promise.
- **Notice.** The report says that the source is fenced and where the store continues, and JSON has `source_successor`.
- **Rejected.** Failing. The documented recovery from the loss of a move's destination copies the fenced source, also with `--incremental`, and the command cannot tell that from a schedule.
- **Limits.** So the exit code stays 0, and a schedule must check the report. A follower does not print it.
- **Cost.** One search for the source's newest claim.
- **Test.** `test_backup_of_a_fenced_source_names_its_successor`, which failed without the notice.
