# N3C3: a replay up to a skipped txid named a floor that had expired

Status: fixed

- **Found by** an independent model test of the core.
- **Symptom.** `history?through=T`, with T in a restored backup's gap, named the gap's end as `retention_floor_txid` after the floor had passed it.
- **Cause.** The fix of [D2R7](D2R7-gap-error-names-expired-floor.md) is in `resolve_tenant_point`, and `through` was the one point that bypassed it.
- **Fix.** `through` uses it too, and `resolve_point` is private.
- **Test.** `error_for_a_txid_that_a_backup_has_skipped_names_a_readable_floor` in `crates/logkv-compute/tests/tokens.rs`.
  Without the fix, it gets a `retention_floor_txid` below the floor.
