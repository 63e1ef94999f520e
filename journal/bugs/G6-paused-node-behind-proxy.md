# G6: one paused node behind nginx failed clients

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** With one of three nodes paused, `logkv scan` and `logkv history` exited with 7, and a Python watch delivered nothing until nginx's `grpc_read_timeout`.
- **Cause.** Silence was judged for each endpoint, but a proxy selects a node for each call. A gRPC `Watch` or `History` had no heartbeat.

**Fix.** Each call is judged by itself if its endpoint may be a proxy, which is any that the topology does not list.

| Call | Evidence | Action |
|---|---|---|
| A Rust pipeline | It is silent for 1 s, or up to 5 s after a large batch, and a new one answers | The new one replaces it (`pipeline/replacement.rs`) |
| A watch or a replay that has started | No byte for three heartbeats, while the endpoint answers probes | It resumes on a new call |
| A replay or an admin call without a response, and such a Python watch | None is possible | It is repeated every 2 s, and the first success counts (`routing/hedging.rs`, `_race_calls`) |

- **Failed attempt.** A heartbeat every second on every `Watch` blocked the event loop of a Python client with 4,096 watches for over 3 s, and would have done that to release 0.2's
  clients too. So the client names the interval in `logkv-heartbeat-ms`. Python lengthens it with the number of open calls, up to 30 s, and notices silence that much later.
- **Rejected.** Abandoning an unanswered call after a doubling limit would fail a handoff or a listing that needs 6 s of its 15. An unconditional heartbeat on pipelines would
  cost 250,000 messages per second among 500 nodes.
- **Cost.** One message per second for each idle call that asks for heartbeats. With `is_direct`, a call that takes
  over 2 s runs up to 4 times at once, or 8 in Python. A refused change with an unanswered attempt is `outcome_unknown`.
- **Tests.** `open_calls_leave_a_silent_node_behind_a_proxy`, `new_calls_pass_a_silent_node_behind_a_proxy`, `silent_pipeline_is_replaced_while_the_others_answer` and
  `idle_watch_has_heartbeats_until_its_token_is_revoked` in `crates/logkv-server/tests/isolation/client_paths.rs`, and `tests/python/test_client_proxies.py`.
