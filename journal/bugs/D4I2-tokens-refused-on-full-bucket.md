# D4I2: without a sequencer, a full or read-only bucket ended all tenant tokens

Status: fixed

- **Found by** an independent model review of the fix of [R2L3](R2L3-expired-token-after-failed-probe.md).
- **Symptom.** A node that started without a sequencer answered every tenant token with `unavailable` while its PUTs failed, although reads at a txid need no sequencer.
- **Cause.** It read the bucket's clock only from a new object.
- **Fix.** If that probe fails, the node sends a HEAD and takes the `Date` of the response. It still does not trust its wall clock. The object stays the first choice, since a proxy may replace the header.
- **Cost.** Each response's `Date` is parsed. On a server that sends none, a node still needs the PUT.
- **Test.** `node_without_a_sequencer_checks_the_expiry_of_tokens_on_a_full_bucket` in `crates/logkv-compute/tests/tokens.rs`.
  Without the fix, its valid token gets `unavailable`. `response_time_is_the_date_of_the_bucket` in the storage tests fails if the S3 client does not record the `Date`.
