# D2R7: the error for a skipped txid named a floor that had expired

Status: fixed

- **Found by** reading, and reproduced in virtual time.
- **Symptom.** A read inside a restored backup's gap got the gap's end as `retention_floor_txid`, also once the floor had passed that.
- **Cause.** The error knew only the gap.
- **Fix.** It has the higher of the gap's end and the tenant's floor. It does not name the history before the gap, since a caller that continues from the floor must not go back.
- **Test.** `error_for_a_txid_that_a_backup_has_skipped_names_a_readable_floor` in `crates/logkv-compute/tests/tokens.rs`.
