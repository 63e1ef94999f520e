# S3: unread responses without a token took unbounded memory

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** 1.6 MiB of `/metrics` requests took 4.4 GiB.
- **Cause.** Only authenticated calls reserved memory.
- **Fix.** The connection layer counts every response that has no tenant, including refusals and a sequencer's metrics (`connections/anonymous.rs`).
  Each connection may hold one, so a flood does not fail probes or scrapes, and the rest share 64 MiB. A refusal has no body, so it needs no window.
  Metrics, health and reflection calls are admitted before they run, and an unread response is reset after 30 s.
- **Failed attempt.** Counting only finished responses left the node at 2.3 to 3.9 GiB in the same test. Rendering the metrics is slow, so they are
  now admitted first, and a refused request has a small task.
- **Cost.** At most 32 reflection calls are open at once.
- **Tests.** `unread_responses_without_a_token_are_bounded_and_leave_probes_working` and `open_reflection_calls_are_bounded` in
  `crates/logkv-server/tests/isolation`.

## Unread input

- **Cause.** A bidirectional call that stops reading leaves up to 8 MiB in hyper, and a connection 32 MiB, in no pool. hyper neither shrinks a window nor tells how much of it is filled.
- **Fix.** Every 250 ms, the input of a call that has not waited for any is moved to a buffer of 4 MiB, which counts in a pool of its own (`unread_input.rs`). With a full buffer, the
  window counts as filled too. A call that needs more while its tenant holds its share ends with `throttled`. The admin's calls are counted, and never ended for it.
- **Rejected.** Counting the window of every stalled call would end calls that hold nothing. Not reading the socket would block the window updates that end the stall.
- **Cost.** With the smallest pool, a tenant can have 22 calls that are 4 MiB behind. Each call has a timer, and a lock for each frame. Input is uncounted for up to 0.5 s.
- **Test.** `stalled_pipelines_are_slowed_within_their_share_and_throttled_beyond_it` in the same directory.
