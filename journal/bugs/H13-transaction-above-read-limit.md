# H13: a transaction with more reads than `reads_per_s` never committed

Status: fixed

- **Found by** an independent test of the clients and interfaces.
- **Symptom.** 300 adds under a limit of 100 were always `throttled`, and `restore` and `delete --prefix` never ended.
- **Cause.** Each key was admitted as a read of its own, and one refusal discarded the others.
- **Fix.** All reads of a transaction are admitted at once, which may overdraw the limit, as writes do. The replica does that
  (RT3).
- **Tests.** `transaction_with_more_reads_than_the_limit_commits_and_delays_the_next` in `crates/logkv-server/tests/isolation`.
