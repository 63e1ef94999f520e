# S3: unread responses without a token took unbounded memory

Status: partly fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** 1.6 MiB of `/metrics` requests took 4.4 GiB.
- **Cause.** Only authenticated calls reserved memory.
- **Fix.** The connection layer counts every response that has no tenant, including refusals and a sequencer's metrics (`connections/anonymous.rs`).
  Each connection may hold one, so a flood does not fail probes or scrapes, and the rest share 64 MiB. A refusal has no body, so it needs no window.
  Metrics, health and reflection calls are admitted before they run, and an unread response is reset after 30 s.
- **Remains.** The unread input of a stalled bidirectional call with a valid token, up to 32 MiB for each connection, is in no pool. hyper has no way
  to shrink a window that it has granted.
- **Failed attempt.** Counting only finished responses left the node at 2.3 to 3.9 GiB in the same test. Rendering the metrics is slow, so they are
  now admitted first, and a refused request has a small task.
- **Cost.** At most 32 reflection calls are open at once.
- **Tests.** `unread_responses_without_a_token_are_bounded_and_leave_probes_working` and `open_reflection_calls_are_bounded` in
  `crates/logkv-server/tests/isolation`.

`test_unread_input_keeps_memory_bound` in `tests/known_issues` shows what is still open, as an expected failure.
