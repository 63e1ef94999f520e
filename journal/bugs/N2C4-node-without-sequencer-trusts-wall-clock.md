# N2C4: a node that started without a sequencer judged tokens by its wall clock

Status: fixed

- **Found by** an independent model test of the core.
- **Symptom.** With a wall clock 10 minutes behind, the node accepted an expired token, and a revoked one whose entry had been dropped after its expiry.
- **Cause.** Only a sequencer's message set the node's estimate of the store's time, although the node can load its view from the bucket.
- **Fix.** Before it publishes such a view, the node reads the bucket's clock from a new object. Its time is also at least that of the log's end. Without a view, an apparently expired token is `unavailable`, like every other.
  If the bucket refuses that object, the node accepts no tenant token ([R2L3](R2L3-expired-token-after-failed-probe.md)).
- **Cost.** Three requests, once, for a node that starts without a sequencer.
- **Test.** `node_that_starts_without_a_sequencer_expires_tokens_by_the_clock_of_the_bucket` in `crates/logkv-compute/tests/tokens.rs`.
