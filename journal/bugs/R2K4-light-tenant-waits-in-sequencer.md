# R2K4: on a slow bucket, a light tenant's writes time out behind a heavy tenant's

Status: open

- **Found by** an independent model review of the fix of [I12](I12-writes-refused-regardless-of-tenant.md), on the running programs. Release 0.2 fails too.
- **Symptom.** Segment uploads took 1.5 s longer, and one tenant wrote 720 values of 1 MB. Another tenant's puts failed with `outcome_unknown` for about 30 s.
  They took 1.7 s without the heavy tenant, and at most 2.4 s without the delay.
- **Cause**, by reading. Fair queuing orders only the batches that a node has not sent. The sequencer accepts far more, in the order of arrival and without shares:
  64 MiB in its queue (`sequencer/commit/writers.rs`), and up to 512 MiB in uploads (`appender.rs`).
- **Fix.** None was attempted.
- **Test.** `test_large_writes_to_slow_bucket_do_not_fail_writes_of_other_tenants` in `tests/known_issues`, an expected failure. It passes without the delay.
