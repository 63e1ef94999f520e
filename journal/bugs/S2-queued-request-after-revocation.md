# S2: a queued request ran after its token's revocation

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** 25 s after a revocation, requests behind unread responses read a newer value and committed an add.
- **Cause.** A pipeline checked the token when a batch arrived, and its requests then waited for the client without a limit.
- **Fix.** `check_runnable` tests the token, the deadline and the stream after each wait: for the outbox, a lane, a permit and the write pacer. A
  write is checked again just before it is handed to the log client, and a read with its own task, or a forwarded one, also after it has run.
- **Not covered.** A write that the log client already holds is not recalled. It waits there for at most 20 s, and only without a sequencer.
- **Tests.** `requests_behind_unread_responses_do_not_run_after_a_revocation` in `crates/logkv-server/tests/isolation`.
