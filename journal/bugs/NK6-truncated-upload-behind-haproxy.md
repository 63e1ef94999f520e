# NK6: an aborted upload through HAProxy committed a truncated value

Status: fixed

- **Found by** an independent model test of the clients, behind HAProxy 2.6 with HTTP/2 to the nodes.
- **Symptom.** A chunked `PUT` whose client disconnected replaced the value by its first bytes.
- **Cause.** HAProxy ends the stream normally before it resets it. Without `Content-Length`, the node cannot tell that from a complete body.
- **Fix.** A put over HTTP/2 with a body needs `Content-Length`, unless it is a direct call on loopback. That is the rule for request IDs,
  for the same reason: elsewhere a node cannot know that there is no proxy. JSON bodies and gRPC messages delimit themselves.
- **Rejected.** Documenting a safe configuration leaves the natural one unsafe. Waiting briefly for a reset is a race.
- **Cost.** A program that streams a value of unknown length over HTTP/2 must buffer it, which is at most 1 MiB.
- **Test.** `test_proxied_put_without_a_length_is_refused`.
