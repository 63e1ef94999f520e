# BP16: a backup of a fenced source did not say so

Status: fixed

- **Found by** an independent model test of promotion, on the running programs.
- **Symptom.** After a planned move, a scheduled `backup --incremental` that still named the old bucket reported success, although the store's later writes were elsewhere.
- **Cause.** A fenced store is a valid source, and the report had only its txid.
- **Fix.** The report says that the source is fenced and where the store continues, and JSON has `source_successor`.
- **Rejected.** Failing. The documented recovery from the loss of a move's destination copies the fenced source, also with `--incremental`, and the command cannot tell that from a schedule.
- **Limits.** So the exit code stays 0, and a schedule must check the report. A follower does not print it.
- **Cost.** One search for the source's newest claim.
- **Test.** `test_backup_of_a_fenced_source_names_its_successor`, which failed without the fix.
