# RT3: every node admitted `reads_per_s` conditions

Status: fixed

- **Found by** an independent review of the fix of H13, on the running programs.
- **Symptom.** Five nodes admitted 900 conditions in 8 s for one replica, instead of 180.
- **Cause.** The node that received a transaction charged its own limiter, and the replica charged nothing.
- **Fix.** A transaction's first read carries the number of all its reads, and the replica admits them together. The others start after it.
- **Cost.** If its tenant has a limit, a transaction with several reads takes one more round trip to the replica. A refused one costs a barrier and a
  forwarded request.
- **Tests.** `transaction_with_more_reads_than_the_limit_commits_and_delays_the_next` in `crates/logkv-server/tests/isolation`. It used to expect
  that a second node admits 300 more reads at once, which is this bug. It now expects a refusal from every node, and then waits the limit off.
