# RT4: a batch behind unread responses ran long after its `timeout_ms`

Status: fixed

- **Found by** an independent review of the fix of P2, on the running programs.
- **Symptom.** Behind 30 MB of unread responses, writes with a timeout of 1 s committed 8 s later, when the client read.
- **Cause.** A timeout starts when the node reads the batch, and a pipeline with a full outbox read nothing.
- **Fix.** Such a pipeline reads up to 1 MiB ahead, and records when each batch arrived (`pipeline/inbox.rs`).
  It stops reading beyond that, and while its tenant lacks memory. A batch that it then finds waiting counts from the stop, for as much input as flow control admits during one.
- **Rejected.** Reading further ahead would take memory that no pool bounds. Dating by the stop until the input is empty would refuse a stream that is always busy.
- **Cost.** Up to 1 MiB and one message, outside the pools, for each pipeline that has over 8 MiB inside them. A batch that arrives late in a long stop can be `unavailable` before its timeout.
- **Tests.** `timeouts::*` in `crates/logkv-server/tests/isolation`.
