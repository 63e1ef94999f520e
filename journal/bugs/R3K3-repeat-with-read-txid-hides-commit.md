# R3K3: with `read_txid`, the repeat of a committed write is refused after the tenant's deletion

Status: open

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** A gRPC transaction with `read_txid` and the admin token commits, the tenant is deleted, and the request is repeated. It gets `history_expired`, although docs/tenants.md promises the original txid. Without `read_txid`, which is new in this release (bd38170), it gets that txid.
- **Cause.** In `authorize_write` of `crates/logkv-compute/src/write.rs`, `check_incarnation` refuses the request before the sequencer looks up its ID.
- **Fix.** None was attempted, for lack of time. The field's comment in the protocol says that every attempt gets `history_expired`, so the documents conflict.
- **Test.** `test_repeat_with_read_txid_gets_original_txid_after_deletion_of_tenant` in `tests/known_issues`, an expected failure.
