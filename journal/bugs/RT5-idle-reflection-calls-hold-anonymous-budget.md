# RT5: idle reflection calls held the whole budget for callers without a token

Status: fixed

- **Found by** an independent review of the fix of S3, on the running programs.
- **Symptom.** After one connection opened 32 idle calls, the node refused reflection, and concurrent health checks and scrapes, without end.
- **Cause.** 32 such calls equal the budget, and only a call with an unwritten response had a timeout.
- **Fix.** Reflection has a budget of its own. A reflection or health call ends when it has waited 30 s for its client's next input.
- **Cost.** Callers without a token may hold 128 MiB instead of 64 MiB. A tool must open its reflection call again after 30 s without a request.
- **Not covered.** A caller that keeps 32 calls active still denies reflection to others. By reading, 4,096 open health watches fill the other
  budget, which leaves each connection its one response.
- **Tests.** `idle_reflection_calls_leave_memory_to_other_routes` and `idle_reflection_calls_time_out` in `crates/logkv-server/tests/isolation`.
