# BP13: a refused restore deleted keys, and could not be undone

Status: fixed

- **Found by** an independent model test of tenants' limits, on the running programs, without any fault. No release had it.
- **Symptom.** A tenant was over its quota through another prefix. A restore of two keys committed its delete, and its put and its undo were refused, so the prefix was empty.
- **Cause.** For [BP11](BP11-large-restore-within-quota-fails.md), a refused transaction committed its deletes alone.
- **Fix.** It is repeated whole. With [BP5](BP5-commands-and-storage-quota.md)'s rule, it passes if its deletes free enough.
- **Limits.** A restore of several transactions to a state over the quota applied those that pass, until [BP14](BP14-refused-restore-shrinks-without-undo.md).
  From reading: a refused transaction with a key that another writer has changed stays refused until a new run, since the quota is checked before the conditions.
- **Cost.** A refused transaction frees no space by its deletes, so a restore that needs them fails with exit code 10. Each further pass reads and sends the deletes too. No stored format or message changes. The time was not measured.
- **Test.** `test_refused_transaction_of_a_restore_deletes_nothing` in `tests/python/test_usage.py`, which failed without the fix.
