# V1: a client's old pipelines keep it bound to a cluster that has ended

Status: fixed

- **Found by** seed 811 of `logkv-simulator --restores` at e4037ac5. It has not been shown on real processes, and needs no restore.
- **Symptom.** For the 60 s of the check, each status call of a Rust client failed with `unavailable: the client has used another cluster`, while its reads and writes succeeded.
- **Cause, from the log and the code.** The client opened pipelines to two nodes that had not met a sequencer. It learned the claim of epoch 7 from a third, which died before it met epoch 8, so the others' first epoch was 8.
  A client moves to another cluster only when no other node is available, and the old pipelines kept both available.
- **Suggested fix.** Reopen a pipeline that was accepted without a claim when the client's claim changes. The Python client has the same rule.

**Fix.** In both clients, a node whose last response had no claim no longer keeps the client from a new cluster. Without that,
`nodes_that_had_met_no_sequencer_neither_bind_a_client_nor_accept_a_lost_txid` in `crates/logkv-server/tests/api/store_identity.rs` gets `unavailable`.
