# L11: a PUT without an ID committed twice behind a local nginx

Status: fixed

- **Found by** an independent test with real proxies.
- **Symptom.** With `Host $http_host`, nginx repeated a PUT on a second node, and both generated an ID.
- **Cause.** Any loopback host with any port counted as a direct call, and so did any host without a library's headers.
- **Fix.** Only the node's own address and port count. A proxy with several upstreams cannot name each one's.
- **Cost.** A script that sends another `Host`, or goes through a forwarded port, needs a request ID. The head in `connections.rs` got one.
- **Test.** `only_a_request_that_names_the_address_and_port_of_the_node_may_omit_its_id`.
