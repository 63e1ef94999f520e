# A resumed node refused the repeat of a committed deletion

Status: fixed

- **Found by** reading the fix of [R2S1](R2S1-leading-deletion-hits-next-tenant.md), and confirmed by its test.
- **Symptom.** For 2 s after a pause of the node, the repeat got `unavailable` instead of the original txid.
- **Cause.** The node saw a deletion since the request's arrival, and refused it without asking whose that was.
- **Fix.** It sends the request for the incarnation that has ended. The sequencer looks the ID up first, and otherwise refuses that name.
- **Test.** `repeat_of_a_committed_deletion_at_a_paused_node_gets_its_txid` in `crates/logkv-server/tests/isolation`.
