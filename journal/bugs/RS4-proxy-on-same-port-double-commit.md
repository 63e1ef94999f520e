# RS4: a PUT committed twice behind a local nginx that had the nodes' port

Status: fixed

- **Found by** an independent review of [L11](L11-local-proxy-double-commit.md)'s fix, with a real nginx.
- **Symptom.** Nodes listened on 127.0.0.2:7480 and 127.0.0.3:7480, and nginx on localhost:7480. It repeated a PUT without an ID, and both nodes generated one.
- **Cause.** Every node on a loopback address took `localhost:PORT` for its own address. So did every node on 0.0.0.0, also on another host than the proxy's.
- **Fix.** `localhost` names only a node on 127.0.0.1 or ::1. A node on 0.0.0.0 or :: has only its advertised address.
- **Limit.** A proxy on [::1]:PORT that adds no header and keeps `Host: localhost:PORT` looks like a direct caller to a node on 127.0.0.1:PORT, and
  the reverse. Every other node refuses its repeat for the missing ID. This follows from the code, and was not tried.
- **Cost.** A call to a node on 0.0.0.0 through `localhost` counts as proxied. So a change of a setting needs a request ID there, and an outage is `outcome_unknown`.
- **Test.** `host_that_several_nodes_could_share_is_that_of_a_proxy` in the server's unit tests.
