# Two nodes' conditional writes waited for each other

Status: fixed

- **Found by** a review of the code, and confirmed by the test below.
- **Symptom.** With uncached keys, both nodes' transactions failed with `unavailable` after 10 s.
- **Cause.** A pipelined conditional write holds permits for waiting requests while the replica reads its keys. Those reads needed permits of the same kind, which the replica's own writes held.
- **Fix.** Forwarded requests, which never wait for another node, have a semaphore of their own.
- **Cost.** A node can have twice as many tasks of waiting requests.
- **Test.** `conditional_writes_of_two_nodes_do_not_wait_for_each_other` in `crates/logkv-server/tests/isolation`.
