# DL8: a fenced transaction committed after 65 s

Status: fixed

- **Found by** an independent model test of the commit path.
- **Symptom.** A transaction with an old `fence_version` and a new request ID committed 70 s after the fence, over the newer writer's value.
- **Cause.** A fence was dropped once every request ID from before it had expired. That argument covers delayed attempts, but not a writer that creates a new ID.
- **Fix.** No fence is dropped. The state is bounded by widening: a fence loses its prefix when the floor passes it, so that a deleted tenant's keys are erased, or when the store has 1,024 newer ones and it is 65 s old. It then covers its whole tenant, and replaces the tenant's older fences. The stored list has the layout of format 4.
- **Rejected.** Refusing every version older than 65 s needs no state, but refuses writers that nobody has fenced. One version for the whole store lets a tenant's fence refuse another's writes. Keeping every prefix for the retention could add over 100 MB to each checkpoint at 40,000 tenants (an estimate).
- **Cost.** A checkpoint keeps about 25 bytes for each tenant that has ever run a bulk command. The fences that a sequencer of 0.4 has dropped stay forgotten.
- **Tests.** `fence_outlasts_the_request_ids_the_retention_and_a_restart` in the sequencer's log tests, which failed without the fix, and the property test in `state/bulk_fences.rs`.
