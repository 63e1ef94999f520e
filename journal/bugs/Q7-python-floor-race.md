# Q7: a race in `test_tenant_retention_needs_confirmation_and_expires_history`

Status: fixed

This file covers the Python test of Q7.

- **Found by** a model's review of the tests. It was not seen to fail.
- **Cause.** The test waited for the floor on one node, and then expected `history_expired` from whichever node it used next. Each node
  learns the floor by itself, and the client changes nodes when it has loaded the topology.
- **Fix.** It waits for the floor on every node. Its assertions are unchanged.
