# W12: `audit_export.py` rejected a time to live, and `git_import` kept stale files

Status: fixed

**Found by** an independent model test of the examples.

## `audit_export.py`

- **Symptom.** It reported a mismatch for an unchanged export that had a put with a time to live.
- **Cause and fix.** It did not decode `ttl_ms`, which the store's side of the comparison has. It now does.
- **Test.** `test_audit_compares_the_time_to_live`.

## `git_import`

- **Symptom.** A run failed inside a commit of several transactions, and that commit was then replaced. Every later scan had its files.
- **Cause.** A run applied the difference from the last complete commit, and assumed that the store was in that state.
- **Fix.** The first commit of each run compares the stored keys with its whole tree. It writes a file that has changed, is absent or is
  newer than the key `commit`, and deletes the keys that the tree lacks.
- **Rejected.** Undoing the incomplete transactions from the history fails once they are below the retention floor.
- **Cost.** One scan of the keys and one listing of the tree for each run. The import deletes foreign keys under `files/` and `objects/`.
- **Test.** `git_history::import_removes_the_changes_of_an_incomplete_commit_that_was_replaced`, which also covers an edit and a delete.
