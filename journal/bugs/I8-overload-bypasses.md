# I8: backlog reads and conditional writes escaped overload control

Status: partly fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** Reads with `is_backlog` saturated a node for minutes after their client had gone. Conditional writes on 100 pipelines were never
  throttled.
- **Cause.** Nothing cancelled the queued reads of a closed stream. Pipelined conditional writes were judged only by their own pipeline's delay, which
  does not cover them.
- **Fix.** Queued requests end with their stream or token. A conditional write passes the node's limit for tasks, at the cost of its reads, and takes
  a permit for every four of them.
- **Remains.** While its client stays connected, a read with `is_backlog` does not count as queue delay. It runs one batch at a time for each
  pipeline.
- **Remains.** With conditional writes on 100 pipelines, the heavy tenant is now throttled, and another had no failure. But its slowest put took 7.8 s,
  and the node lost its sequencer 7 times in a minute. That is one run of a debug build on a loaded machine.
- **Tests.** `queued_write_does_not_run_after_its_client_has_gone` in `crates/logkv-server/tests/isolation`. The overload itself needs real processor
  time, and has no test in the project.

`test_conditional_writes_on_many_pipelines_do_not_stall_other_tenants` in `tests/known_issues` shows what is still open, as an expected failure.
