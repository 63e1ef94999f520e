# I8: backlog reads and conditional writes escaped overload control

Status: partly fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** Reads with `is_backlog` saturated a node for minutes after their client had gone. Conditional writes on 100 pipelines were never
  throttled.
- **Cause.** Nothing cancelled the queued reads of a closed stream. Pipelined conditional writes were judged only by their own pipeline's delay, which
  does not cover them.
- **Fix.** Queued requests end with their stream or token. A conditional write passes the node's limit for tasks, at the cost of its reads, and takes
  a permit for every four of them.
- **Tests.** `queued_write_does_not_run_after_its_client_has_gone` in `crates/logkv-server/tests/isolation`.

## Many pipelines

- **Symptom.** With that fix, conditional writes on 100 pipelines still delayed another tenant's put by 7.8 s. A read with `is_backlog` counts as no queue delay.
- **Cause.** Overload control refuses requests only after seconds, and admitted work had no share of the threads. Hundreds of runnable tasks of one tenant, each of milliseconds,
  were ahead of every other task. Their read sets then filled the queue to the sequencer without counting as bytes.
- **Fix.** A task takes a permit of its tenant, and yields, before it decodes a large batch, runs a backlog or reads a transaction's keys. So at most four such tasks of a kind
  are runnable for a tenant, or transactions with 4,000 keys. Read sets count in [that queue](I12-writes-refused-regardless-of-tenant.md).
- **Failed attempt.** Permits for a transaction's keys without the yield left the put at 8.2 s. Cached keys are read in one poll, so no task ever found a permit taken.
- **Remains.** With a debug build, the slowest put took 2.6 s in one run of 90 s, but 8 to 13 s in three runs in which the node's threads got about a quarter of their cores.
  The likely cause is that a batch of 100,000 conditions is still decoded and validated in one poll. A backlog is not refused for its own delay.
  `test_conditional_writes_on_many_pipelines_do_not_stall_other_tenants` in `tests/known_issues` shows the delay on a node that has a third of a core. With one pipeline, the slowest put there took 1.9 s.
- **Cost.** One more scheduler round for each such task. The admin's pipelines take no turns for their batches.
- **Tests.** `few_pipelines_of_a_tenant_run_a_large_batch_or_a_backlog_before_other_tasks` and `few_large_transactions_of_a_tenant_read_before_other_tasks` in the same directory, and
  `read_sets_count_against_the_share_of_their_tenant` in `logkv-log`.
