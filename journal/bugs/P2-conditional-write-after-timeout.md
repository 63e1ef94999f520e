# P2: adds and conditional writes ignored `timeout_ms`

Status: fixed

- **Found by** an independent test of the clients and interfaces.
- **Symptom.** A node committed an add 5 s after the 1 s timeout of its batch.
- **Cause.** Only plain writes got the batch's deadline.
- **Fix.** Every pipelined request that this node runs has it. It ends the reads of conditions, and goes to the log client with each attempt.
- **Not covered.** A batch of forwarded reads, which change nothing, has the forwarding client's timeout of 10 s instead.
- **Tests.** `add_is_not_sent_after_the_timeout_of_its_batch` in `crates/logkv-server/tests/isolation`.
