# N3K7: an interrupted command's transaction committed after its undo

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** After Ctrl-C on `delete --prefix`, the printed `restore --as-of` wrote nothing and succeeded. The keys vanished a second later.
- **Cause.** The undo's snapshot lacked the transactions in flight. Only `import` had the journal and the fence of [M14](M14-killed-import-commits-late.md), and only against other imports.
- **Fix.** `restore` and `delete --prefix` record each request ID, also that of a batch which is sent again after a conflict. All three commands first fence the recorded IDs of
  the tenant's interrupted commands. The two then send a write with an expired ID. The sequencer refuses it only once everything accepted is committed, so it is a barrier that
  leaves no trace and needs no journal.
- **Rejected.** A barrier alone misses a transaction in a paused node. `read_txid` orders a transaction only against a deletion of its tenant.
- **Limit.** Without the state directory, for example on another host, a transaction that has not reached the sequencer can commit until its ID expires, within 65 s.
- **Cost.** One read and at most one commit latency at the start, and one sync for each transaction. A fence that wins is in the history. A run without changes now needs a write token
  and a sequencer.
- **Tests.** `transaction_that_arrives_after_the_undo_is_refused` and `undo_without_the_journal_waits_for_a_transaction_that_is_being_uploaded` in `tests/cli/undo.rs`.
- **Other directories.** `restore` and `delete --prefix` missed the journal of an `import --state-dir`. Such an import now links its journal into their directory, and fences that directory's journals too. The first test covers it.
- **Unreadable journals.** One failed every bulk command of its tenant for good. It is now ignored 65 s after its last change, when its IDs have expired:
  `unreadable_journal_fails_an_undo_only_until_its_request_ids_have_expired`.

A [fence in the log](../bulk-fences.md) has replaced all of the above, and its limit. That also fixes N5K1 and N5K2, since no command reads another's journal.
`transaction_that_arrives_after_the_undo_is_refused` now holds a real transaction in a proxy, and gives the undo another state directory and a token for a prefix.

**Later change.** Commit 40fe69ba replaced the two tests of a missing and an unreadable journal by `undo_waits_for_a_transaction_that_is_being_uploaded` and `link_to_an_unreadable_journal_fails_no_command`.
