# I3: one token filled a whole pool

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** Unread errors, unread small batches or an auditor's replays took all of a pool, and other tenants hung or were refused.
- **Cause.** A pipeline checked its share before it waited for a batch. Batches of up to 64 KiB were never checked. A replay waited for its tenant's
  account, but counted against its token's.
- **Fix.** A pipeline checks after the batch arrives. Small batches wait too, at three quarters of the pool, so they still pass their tenant's
  replays. A replay waits for the account that it fills.
- **Tests.** `unread_errors_of_idle_pipelines_leave_memory_to_other_tenants`, `unread_small_batches_leave_memory_to_other_tenants` and
  `unread_replays_of_a_token_for_all_tenants_leave_memory_to_others` in `crates/logkv-server/tests/isolation`.
