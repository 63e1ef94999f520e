# BP5: two commands mishandled a storage quota

Status: fixed, except for a restore of overwritten values

- **Found by** an independent model test of the usage and of upgrades.
- **Symptom.** Against servers of 0.1 or 0.2, `tenant limits --storage-bytes` removed the tenant's other limits and exited with 0. `restore` could not undo writes that had exceeded the quota, even if it would shrink the tenant.
- **Cause.** Those servers ignore `limit_names` and replace all limits. Above the quota, every transaction with a put was refused, whatever it replaced.

## Fix

- The command and the Python client send the other limits with their current values. Later servers still change only the named ones. The command fails if the quota is absent afterwards.
- A refused transaction of `restore` commits its deletes, and its puts are repeated after all others ([BP11](BP11-large-restore-within-quota-fails.md)). So it undoes an import of new keys.

## What remains

If the deletes do not bring the tenant within its quota, as after an import that has enlarged existing values, the puts are refused again.

**The attempt that was undone.** Each put of `restore` has a condition, so its node has read the old value, and the quota did not apply if the new values were no larger. A first review accepted that, since the live size could not grow.
A test then showed that any token could keep writing that way, and remove TTLs ([SE16](SE16-tenant-over-quota-keeps-writing.md)).

## Rejected

| Option | Why not |
|---|---|
| Delete the keys, and then put them | Readers would see them absent, and for good if the restored state exceeds the quota too |
| A new field in the read set | Tried. That message is postcard, so an omitted last field broke every conditional write. |
| Write all shrinking changes first | Every large restore would read its differences twice, and a small one would no longer be one transaction |

**Cost.** One more call for a change of limits.

**Tests.** `test_restore_undoes_writes_that_exceeded_the_quota` and `test_one_limit_keeps_the_others_on_a_node_that_ignores_limit_names` in `tests/python/test_usage.py`. Both failed without the fix.
`test_restore_undoes_overwrites_that_exceeded_the_quota` in `tests/known_issues` is an expected failure.
