# HG10: the limit on silence grew without cause

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** After one outage, a TypeScript client with a watch stayed on a silent node for its whole timeout. Behind nginx with one paused node of three, gets of Python and TypeScript failed after 15 s.
- **Cause.** Each silent attempt doubled a call's limit, which is meant for a large upload. It also applied to the empty probe of a new connection and to the next node, and the multiplexer of watches kept it for its lifetime.
- **Fix.** Python and TypeScript open a connection as Rust does: a caller waits for 1 s, each such round adds a candidate, and earlier ones stay, so a slow handshake still completes. Only an attempt that was sent
  doubles the limit, and only if its node now responds, since only then can the call's own data be the cause. A watch drops its doublings at a heartbeat. In Rust, where an abandoned upload keeps its node silent, a request without a large batch
  doubles its limit once for each round through the nodes.
- **Rejected.** A limit for each node: a large upload on a slow link would fail on every node before its first doubling. No doubling for small requests: they would never complete with a round trip above 1 s.
- **Cost.** A large upload on a slow link may take one more attempt of 1 s. A silent node gets a new connection about every 2 s from each client, where the interval grew to 16 s.
- **Tests.** `tests/python/test_client_endpoint_scenarios.py`, and `small_request_leaves_its_fourth_silent_node_after_a_second`.
