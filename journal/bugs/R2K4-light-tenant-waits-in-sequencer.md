# R2K4: on a slow bucket, a light tenant's writes time out behind a heavy tenant's

Status: fixed

- **Found by** an independent model review of the fix of [I12](I12-writes-refused-regardless-of-tenant.md), on the running programs. Release 0.2 fails too.
- **Symptom.** Segment uploads took 1.5 s longer, and one tenant wrote 720 values of 1 MB. Another tenant's puts failed with `outcome_unknown` for about 30 s.
  They took 1.7 s without the heavy tenant, and at most 2.4 s without the delay.
- **Cause**, by reading. Fair queuing orders only the batches that a node has not sent. The sequencer accepts far more, in the order of arrival and without shares:
  64 MiB in its queue (`sequencer/commit/writers.rs`), and up to 512 MiB in uploads (`appender/`).
- **Fix.** A write gets its txid only when its segment can be uploaded at once. Until then it waits in a fair queue (`sequencer/commit/waiting_writes.rs`), and passes every check again when it leaves.
  One whose turn comes after 5 s gets `throttled`. On the running programs, the light tenant's slowest put then took 2.8 s, in one run.
- **Rejected on paper.** A lower bound on the bytes in flight, from the measured rate, comes too late: a burst is accepted before its first upload ends.
  Charging a tenant at a write's arrival, as the nodes do, would also charge the writes that expire, and the lighter of two overloading tenants would get the whole link.
- **Cost.** A write that waits is copied and checked twice; the effect on peak throughput was not measured. One tenant's burst is refused from about 390 MiB instead of 512 MiB.
  If uploads stall with a full window, a write that would have committed after 5 to 10 s is refused instead.
- **Tests.** `light_tenant_waits_one_round_of_slow_uploads_and_no_refused_write_is_logged` in `crates/logkv-sequencer/tests/log/slow_uploads.rs`, and those of `waiting_writes.rs`.
  Without the queue, the first fails on a light tenant's write that takes 5.8 s.
