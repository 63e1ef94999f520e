# R3K3: with `read_txid`, the repeat of a committed write is refused after the tenant's deletion

Status: fixed

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** A gRPC transaction with `read_txid` and the admin token commits, the tenant is deleted, and the request is repeated. It gets `history_expired`, although docs/tenants.md promises the original txid. Without `read_txid`, which is new in this release (bd38170), it gets that txid.
- **Cause.** In `authorize_write` of `crates/logkv-compute/src/write.rs`, `check_incarnation` refuses the request before the sequencer looks up its ID.
- **Fix.** The node sends such a transaction under the name of an ended incarnation, without evaluating its conditions. The sequencer answers with the txid of an earlier attempt, or refuses that name.
  Only that refusal becomes `history_expired`, so an unreachable sequencer causes no definite answer.
- **Cost.** The refusal takes a round trip to the sequencer.
- **Test.** `transaction_with_read_txid_of_a_deleted_tenant_is_refused_unless_it_has_committed` in `crates/logkv-server/tests/isolation`.
  Without the fix, its repeat gets `history_expired`.
