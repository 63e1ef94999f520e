# G3: with the endpoint down, a refused token left a watch silent

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** In both clients the watch retried without end, and a get reported `unavailable`.
- **Cause.** An advertised URL may lead to another server, so `unauthenticated` from any node but a configured one became `unavailable`.
- **Fix.** A node that refuses a call which names its own store repeats that `logkv-store` value, and the clients then report the refusal.
  Any other server's refusal is still a reason to fail over. A caller learns no identity that it did not send.
- **Rejected.** Trusting a URL that has accepted the token before misses a node that the client has not used yet, and is wrong once another
  store takes the address.
- **A second cause.** The first test failed once on a loaded machine. The Python client took each refusal for a failure of that node and probed it in a
  busy loop. With every node marked as failed, a call stayed on the paused endpoint. A refusal no longer marks the node.
- **Tests.** `test_refused_token_is_reported_while_the_endpoint_is_down`, `test_node_that_refuses_the_token_does_not_count_as_failed` and
  `store_identity::refusal_of_the_token_by_an_advertised_node_of_the_same_store_is_reported`.
