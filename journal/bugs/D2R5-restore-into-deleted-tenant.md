# D2R5: `restore` wrote a deleted tenant's keys into the name's next tenant

Status: partly fixed

- **Found by** reading, and reproduced with the command line.
- **Symptom.** The tenant was deleted during a `restore` with the admin token. The command failed, and left 500 keys in the next tenant.
- **Cause.** It recreates a key on the condition that it is absent, which every key is after the deletion. A tenant's own token ends there, but the admin's does not.
- **Fix.** The refusal of its next read has the deletion's `txid`. The command then deletes what it has put since, each key on the condition of its own txid.
- **Remains.** The values of up to one page are readable until then, stay in the next tenant's history, and stay for good if the command is killed first. A transaction cannot name its tenant's
  incarnation. A new field for that would break every Rust program that lists the fields of `TransactRequest`, and a temporary tenant token would change the writer that the history shows.
- **Test.** `restore_leaves_no_key_in_the_next_tenant_of_a_deleted_name` in the command line's tests.

`test_restore_writes_nothing_after_deletion_of_its_tenant` in `tests/known_issues` shows what is still open, as an expected failure.
