# HG115: `promote` refused an interrupted backup of release 0.4

Status: fixed

- **Found by** an independent model test of promotion, on the running programs.
- **Symptom.** After a move and its move back, `backup --incremental` of 0.4 was interrupted directly after the terminal claim of the first move. `promote --force` then said that the backup was no copy. Another run of `backup` ended that, but it needs the source.
- **Cause.** Release 0.4 copies a terminal claim unchanged. As the destination's newest claim, it passed for a fence of that bucket, unless the record was a follower's.
- **Fix.** A record `Backup` whose source had a later epoch shows that the claim was copied. Such a backup is promoted like a follower's copy with that claim.
- **Cost.** None.
- **Test.** `backup_that_ends_with_a_terminal_claim_of_its_source_is_promoted`, which failed without the fix. With the binary of 0.4, the backup was promoted in a planned move, by force, and by force without its source, which the repeat then fenced.
  Each of the three took a write, restarted and passed `verify`.
