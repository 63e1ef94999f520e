# HG22: Python and TypeScript timed out if opening a connection took over 1 s

Status: fixed

- **Found by** an independent model test of the fix of [HG3](HG3-retries-alternate-between-two-nodes.md) and [HG10](HG10-limit-on-silence-grows.md).
- **Symptom.** With 16 healthy nodes and a round trip of 600 ms, a new client's put failed after 15 s. The Python client of 0.4 took 3.3 s, so this was a regression, which no release had.
- **Cause.** A node whose connection was not open after 1 s counted as failed for the rest of the call, and every untried node was preferred to it. So the call opened a connection each second, and used none.
- **Fix.** A URL on which a call has failed without sending counts as untried again once it has an open connection. A failure of an attempt that was sent counts as before.
- **Rejected.** Not recording such failures: while every node is unavailable, a call would no longer try the endpoints in turn.
- **Cost.** None while connections open within 1 s. On a slower link, a call still waits for 1 s on each of the tenant's replicas that it prefers to the open connection.
- **Test.** `test_write_uses_an_opened_connection_before_untried_nodes` for each client.
