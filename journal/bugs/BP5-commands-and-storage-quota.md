# BP5: two commands mishandled a storage quota

Status: fixed

- **Found by** an independent model test of the usage and of upgrades.
- **Symptom.** Against servers of 0.1 or 0.2, `tenant limits --storage-bytes` removed the tenant's other limits and exited with 0. `restore` could not undo writes that had exceeded the quota, even if it would shrink the tenant.
- **Cause.** Those servers ignore `limit_names` and replace all limits. Above the quota, every transaction with a put was refused, whatever it replaced.

## Fix

- The command and the Python client send the other limits with their current values. Later servers still change only the named ones. The command fails if the quota is absent afterwards.
- A transaction of `restore` has a condition on each key that it writes, so its node has read each old value. If the new ones are no larger in total, the quota does not apply.
- `restore` repeats its refused transactions after all others. Each of them enlarges the tenant, so they all fit if the final state does. It keeps up to 256 MiB of them, and beyond that fails at its end, and a new run continues.

## Rejected

| Option | Why not |
|---|---|
| Delete the keys, and then put them | Readers would see them absent, and for good if the restored state exceeds the quota too |
| A new field in the read set | Tried. That message is postcard, so an omitted last field broke every conditional write. The mark is now the precondition, which release 0.4 reads only of a deletion |
| Write all shrinking changes first | Every large restore would read its differences twice, and a small one would no longer be one transaction |

**Cost.** One more call for a change of limits.

**Tests.** `test_restore_undoes_writes_that_exceeded_the_quota` and `test_one_limit_keeps_the_others_on_a_node_that_ignores_limit_names` in `tests/python/test_usage.py`. Both failed without the fix.

**Verdict of an independent model review.** The exception for `restore` is the fix of this bug, and keeps the quota's purpose: no accepted transaction enlarges a tenant that is over it. It does depart from the words "each transaction with a put fails".
Any client can send such a transaction, which the manual now says.
