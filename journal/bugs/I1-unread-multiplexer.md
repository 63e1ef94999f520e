# I1: an unread multiplexer opened watches without bound

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** A token with `watch_count` 1 made a node allocate 5 GiB in 3 s.
- **Cause.** An open command created its watch at once, but admitted it at the first poll, which needs capacity in the outbox.
- **Fix.** Commands stay in their batch, which counts against the tenant, until the outbox has capacity. A watch is then opened and polled in one
  step. The next batch is read only after that.
- **Tests.** `unread_multiplexer_stops_reading_commands` in `crates/logkv-server/tests/isolation`.
