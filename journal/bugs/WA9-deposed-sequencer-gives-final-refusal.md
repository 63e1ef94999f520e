# WA9: a deposed sequencer gives a final refusal

Status: fixed

**Found by** an independent model test of the quotas.

**Symptom.** After a pause of 2 s, a deposed sequencer answered `quota_exceeded` to a tenant that had since deleted its keys or got a higher quota. No client retries that.

**Cause.** The refusal came from the local state at once. Waiting for everything accepted to commit, as other refusals do, would not have helped: an idle sequencer has accepted nothing.

**Fix.** Such a refusal makes a segment due and waits for its commit. A successor seals the epoch before it acknowledges anything, so that commit shows that none had. The other replies were checked too:

| Reply | Support |
|---|---|
| `invalid_argument` for a tenant's deletion, such as a `settings_version` above the store's | Had none. It now waits for a new segment |
| The final errors of calls: an unknown node, a handoff without a standby, an expired time, a refused upgrade or manifest | Had none. They now wait for a probe unless the lease is valid |
| A failed condition or add | Its cause is committed, and it held at the request's snapshot or later. A temporary one is logged |
| An expired or reused request ID, a fence, a changed setting | Committed facts that no successor undoes |
| A request ID from the future | A probe of the bucket's clock that started after its arrival |
| A change of a setting | Commits a segment already |

**Cost.** `quota_exceeded` takes as long as a write, and an otherwise idle store uploads a segment for it.

**Test.** `deposed_sequencer_does_not_refuse_a_tenant_whose_quota_was_raised` in `crates/logkv-sequencer/tests/log/usage.rs`. Two versions that paused the sequencer showed nothing, since its node then lost the connection.
