# R2I3: a node cannot join while the bucket fails PUTs

Status: given up

- **Found by** an independent test of the fixes for copies of a store.
- **Symptom.** A node that started while PUTs failed was ready, and each latest get there failed after 10 s. The other nodes answered.
- **Cause.** The first handshake needs a new object ([L17](L17-clone-passes-for-original.md)), and only a full bucket let the sequencer create it instead. Readiness took the failed handshake for the absence of every sequencer.
- **Fix.** After any failure of the node's PUT, the sequencer creates the object. A node is unready while its test runs or keeps failing.
- **What remains.** While the PUTs of both fail, the node stays unready and serves no latest read. Only a new object tells a clone from its original. Without the test, a shared outage would let a clone's node join the original and write to it, which is worse.
  The read-only connection for two full buckets ([L17](L17-clone-passes-for-original.md)) is not used here. The bucket of an idle store and its clone answer every read alike, so both kinds of node would join. When the original's PUTs work again,
  it commits before the next test, and the clone's node answers a latest read with a value that its store never had. The bug itself loses no data and gives no wrong answer.
- **Test.** `node_whose_puts_fail_joins_the_sequencer` and `node_is_unready_while_neither_side_of_its_handshake_can_create_an_object` in `crates/logkv-compute/tests/tokens.rs`. `test_node_joins_while_bucket_fails_puts` in `tests/known_issues` shows what remains.
