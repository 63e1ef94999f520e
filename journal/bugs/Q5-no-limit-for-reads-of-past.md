# Q5: the recovery workload has no limit for reads of the past

Status: open

- **Found by** a review of the tests.
- **Symptom.** `workloads/faults/recovery.toml` passes however many reads of the past fail after an outage.
- **Cause.** A time during an outage names the last txid before it, which expires early, so the workload left these reads out of its limits.
- **Test.** None.
