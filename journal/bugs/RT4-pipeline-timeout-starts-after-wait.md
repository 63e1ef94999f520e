# RT4: a batch behind unread responses ran long after its `timeout_ms`

Status: partly fixed

- **Found by** an independent review of the fix of P2, on the running programs.
- **Symptom.** Behind 30 MB of unread responses, writes with a timeout of 1 s committed 8 s later, when the client read.
- **Cause.** A timeout starts when the node reads the batch, and a pipeline with a full outbox read nothing.
- **Fix.** Such a pipeline reads up to 1 MiB ahead, and records when each batch arrived (`pipeline/inbox.rs`).
- **Remains.** The timeout still starts late for batches beyond that 1 MiB, and while a pipeline waits only because the tenant's other streams hold
  its memory. Such a write commits at most once, and its client has not been told that it failed.
- **Rejected.** Reading ahead in those cases would take memory that no pool bounds. Adding the wait to the age of every buffered batch would refuse
  batches that have just arrived.
- **Cost.** Up to 1 MiB and one message, outside the pools, for each pipeline that has over 8 MiB inside them.
- **Tests.** `batches_behind_unread_responses_time_out` in `crates/logkv-server/tests/isolation`.

`test_write_behind_unread_responses_does_not_run_after_timeout` in `tests/known_issues` shows what is still open, as an expected failure.
