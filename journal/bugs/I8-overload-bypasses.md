# I8: backlog reads and conditional writes escaped overload control

Status: fixed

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
- **Cost.** One more scheduler round for each such task. The admin's pipelines take no turns for their batches.
- **Tests.** `few_pipelines_of_a_tenant_run_a_large_batch_or_a_backlog_before_other_tasks` and `few_large_transactions_of_a_tenant_read_before_other_tasks` in the same directory, and
  `read_sets_count_against_the_share_of_their_tenant` in `logkv-log`.

## Long polls

- **Symptom.** With those turns, on a node with a third of a core, another tenant's put still took 5 to 19 s or failed, and the sequencer twice lost the node in 25 s.
- **Cause.** Each turn was long. A batch of 100,000 conditions was decoded and validated in one poll, and a transaction created and polled the reads of 1,000 keys in one. A put needs several scheduler rounds.
- **Fix.** A batch yields after each 4,096 keys that it decodes, and again while it validates them. It keeps its turn meanwhile, so few decoded batches are in memory, and no request starts before all are decoded.
  A transaction starts 64 reads in each round, without waiting for the earlier ones.
- **Result.** A debug build on a loaded machine. With the batches alone, the slowest put took 3.8 s and the median get 0.25 s, instead of 2.7 to 8.3 s. With both, the slowest put of 90 s took 2.9 s, and 0.9 s in a calmer run.
- **Cost.** Up to 100 more scheduler rounds for a batch, and 15 for a transaction. A batch of up to 4,096 keys has none.
- **Not divided.** The count of a batch's fields, a single request, and requests that follow another field of their batch, which no protobuf library writes. The limit of 200,000 fields bounds each.
- **Tests.** `other_tasks_run_while_a_batch_of_many_keys_is_decoded_and_validated` and `other_tasks_run_while_a_transaction_reads_many_keys` in the same directory.
