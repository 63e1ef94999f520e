# N4K4: a paused `restore` or `delete --prefix` missed its own commit

Status: fixed

- **Found by** an independent model test of the clients, on the running programs, as N4K4 and N4K5.
- **Symptom.** After a lost response and a pause of over 60 s, `delete --prefix` reported 0 deletes instead of 100 (N4K4). `restore` committed a batch twice, which brought back a deleted key until it ended (N4K5).
- **Cause.** The fix of [NK5](NK5-import-commits-twice.md) searched the history only for batches without conditions. But the condition of an absent key holds again after a delete.
- **Fix.** Every batch whose request ID has expired is searched for.
- **Cost.** If a response was lost and that history has expired, these commands exit with 8, as `import` does.
- **Test.** `restore_that_is_paused_until_its_request_id_expires_commits_once` in `tests/cli/import.rs`.
  Without the fix, its `restore` exits with 4 instead of 0.
