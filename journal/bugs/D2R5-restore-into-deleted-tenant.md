# D2R5: `restore` wrote a deleted tenant's keys into the name's next tenant

Status: fixed

- **Found by** reading, and reproduced with the command line.
- **Symptom.** The tenant was deleted during a `restore` with the admin token. The command failed, and left 500 keys in the next tenant.
- **Cause.** It recreates a key on the condition that it is absent, which every key is after the deletion. A tenant's own token ends there, but the admin's does not.
- **Fix.** A transaction may name the `read_txid` at which its caller has read the tenant. The node refuses it if the tenant was deleted later, and the sequencer refuses the stored name
  if the node has missed that deletion. `restore`, `delete --prefix` and `import` send it. `import` had the same fault: it wrote its remaining rows to the next tenant, and succeeded.
- **First fix, removed.** The command deleted what it had put since the deletion. The values stayed in the next tenant's history, and for good if the command was killed first.
- **Cost.** A Rust program that lists every field of `TransactRequest` needs `..Default::default()` when it is rebuilt. Servers of 0.2 ignore the field.
- **Tests.** `restore_leaves_no_key_in_the_next_tenant_of_a_deleted_name`, which now checks the history too, and `import_writes_no_row_to_the_next_tenant_of_a_deleted_name` in the command line's tests.
