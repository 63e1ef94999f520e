# R2I7: a restore in place that keeps `store` reuses txids

Status: open

- **Found by** an independent review of the fix of [L12](L12-restore-reuses-txids.md), on the running programs.
- **Symptom.** In format 3, a restore uploaded only the objects that differed, as an incremental sync does. Txid 2 was assigned twice, and a get at it returned another value.
- **Cause.** A copy is recognized by its URL and by the modification time of `store`, and this restore changes neither.
- **No fix was attempted.** The root is in a state that the store once had, so no process can detect the restore. Only a skip of txids at every start without a predecessor would cover it,
  which makes the txids of ordinary stores sparse. The manual now says to upload `store` again.
- **Test.** `test_restore_that_keeps_descriptor_reuses_no_txid` in `tests/known_issues`, as an expected failure.
