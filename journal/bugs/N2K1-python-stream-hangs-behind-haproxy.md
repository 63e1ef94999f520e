# N2K1: behind HAProxy, a Python watch hung after a node's crash

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** After SIGKILL of its node, a watch returned nothing and raised nothing, while the same client's gets worked.
- **Cause.** HAProxy ends such a response without trailers, and grpclib then waits for them forever.
- **Fix.** A response that ends without a status is `UnavailableError`, so the stream resumes.
- **Test.** `test_stream_continues_after_its_node_fails`, with `no trailers`.
