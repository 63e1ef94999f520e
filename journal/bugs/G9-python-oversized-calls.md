# G9: an oversized transaction ended other calls, and a large `get_many` failed

Status: fixed

**Found by** an independent model test of the Python client.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 210,000 deletes in a transaction ended the client's watches and other calls | The node ends a stream at a message with over 200,000 fields. The client checked only the size | It refuses a transaction above the limit of 1,000 operations before it sends it | `test_transaction_with_too_many_operations_fails_alone` |
| `get_many` raised `UnavailableError` | The expected `too_large` of one batch kept later groups from being sent | That error stops no group of `get_many` | `test_get_many_sends_later_groups_after_a_batch_that_is_too_large` |
