# HG22: Python and TypeScript time out if opening a connection takes over 1 s

Status: open

- **Found by** an independent model test of the fix of [HG3](HG3-retries-alternate-between-two-nodes.md) and [HG10](HG10-limit-on-silence-grows.md).
- **Symptom.** With 16 healthy nodes and a round trip of 600 ms, a new client's put fails after 15 s. The Python client of 0.4 took 3.3 s, so this is a regression.
- **Cause.** From reading: a node whose connection is not open after 1 s counts as failed for the call, and every untried node is preferred to it. So the call opens a connection each second, and uses none.
- **Test.** `test_python_put_succeeds_if_connections_to_16_nodes_open_slowly` in `tests/known_issues`, an expected failure.
