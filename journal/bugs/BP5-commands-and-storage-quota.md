# BP5: two commands mishandled a storage quota

Status: fixed

- **Found by** an independent model test of the usage and of upgrades.
- **Symptom.** Against servers of 0.1 or 0.2, `tenant limits --storage-bytes` removed the tenant's other limits and exited with 0. `restore` could not undo writes that had exceeded the quota, even if it would shrink the tenant.
- **Cause.** Those servers ignore `limit_names` and replace all limits. Above the quota, every transaction with a put was refused, whatever it replaced.

## Fix

- The command and the Python client send the other limits with their current values. Later servers still change only the named ones. The command fails if the quota is absent afterwards.
- A refused transaction of `restore` commits its deletes, and its puts are repeated after all others ([BP11](BP11-large-restore-within-quota-fails.md)). So it undoes an import of new keys. [BP13](BP13-refused-restore-deletes-keys.md) replaced that by a repeat of the whole transaction.
- A tenant of size S over a quota Q may commit a bulk transaction that shrinks its keys to at most Q/S of their size. `restore` repeats its refused puts for as long as a pass commits anything.

## Why that factor

The node has read each key for its condition, and the transaction commits only on those versions, so the old size is exact. It follows the writes' headers on the wire, where earlier releases ignore it.

- **It suffices.** If the remaining transactions bring the tenant within Q, they remove at least S - Q of at most S bytes. So at least one of them removes that share of its own keys' bytes, however growing and shrinking puts are mixed.
  A refusal waits for a current S, so a pass without a commit proves that the restored state exceeds the quota.
- **It is no bypass.** A tenant at 10 times its quota must shrink what it writes to a tenth, and no put keeps its size. Each such write takes the tenant toward its quota, and a put that removes a TTL is no exception.

**The attempt that was undone.** Each put of `restore` has a condition, so its node has read the old value, and the quota did not apply if the new values were no larger. A first review accepted that, since the live size could not grow.
A test then showed that any token could keep writing that way, and remove TTLs ([SE16](SE16-tenant-over-quota-keeps-writing.md)).

## Rejected

| Option | Why not |
|---|---|
| Delete the keys, and then put them | Readers would see them absent, and for good if the restored state exceeds the quota too |
| A new field in the read set | Tried. That message is postcard, so an omitted last field broke every conditional write. |
| Admit only a transaction that ends the excess | No restore of several transactions would pass |
| Write all shrinking changes first | Every large restore would read its differences twice, and a small one would no longer be one transaction |

**Cost.** One more call for a change of limits. Each pass reads the differences again. A restore to a state over the quota applied the transactions that shrink enough before it failed, until [BP14](BP14-refused-restore-shrinks-without-undo.md). A node or sequencer of 0.4 or 26f06ec8 still refuses every put.
Each message of writes has one more byte.

**Tests.** `test_restore_undoes_writes_that_exceeded_the_quota` and `test_one_limit_keeps_the_others_on_a_node_that_ignores_limit_names` in `tests/python/test_usage.py`. Both failed without the fix.
So did `test_restore_undoes_overwrites_that_exceeded_the_quota`, which needs several passes. `test_restore_shrinks_no_value_by_less_than_the_excess_of_its_tenant` guards the factor.
