# SE2: a node on a copy accepted revoked tokens

Status: fixed

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** A token was accepted over 20 s after its revocation, by a node that had started on a backup before its first follower (PR3), and after `backup --incremental` from a fenced source.
- **Cause.** The node read its bucket's role only at its start, and then renewed its lease by reading that bucket's log. Only a follower checked that its source was still the store before it advanced
  `complete_time`, from which the nodes' lease follows.
- **Fix.** A reading of the log renews the lease only if it finds no terminal claim and, on a node that has joined no sequencer, no record of a continuous copy. A node on a backup polls the record, and
  changes its role. A backup advances `complete_time` only if its source is neither fenced nor a copy after its state was read. A follower that has seen a terminal claim no longer needs the seals to stop.
- **Cost.** One listing for each such reading, one every 2 s on a backup, and four requests for each round of a backup.
- **Tests.** `test_node_on_a_backup_refuses_reads_once_a_later_follower_has_stopped` and `backup_from_a_fenced_source_or_a_copy_does_not_make_its_destination_current`.
