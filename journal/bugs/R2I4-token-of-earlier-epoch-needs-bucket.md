# R2I4: a token of an earlier epoch needed the bucket

Status: fixed

- **Found by** an independent test of the fixes for copies of a store.
- **Symptom.** A ready node without the bucket answered such a token with 503. With the bucket, 400 concurrent first requests caused 400 GETs of one claim.
- **Cause.** Each request read the claim that its token names ([L17](L17-clone-passes-for-original.md)), and only from the bucket.
- **Fix.** Concurrent requests share one read. If it fails or takes 1 s, the node also asks the sequencer. A missing claim is not cached, since it may be created later.
- **Cost.** The first token of an earlier epoch is still `unavailable` if neither the node nor the sequencer can read the bucket.
- **Test.** `concurrent_requests_share_the_read_of_a_claim` and `node_without_the_bucket_accepts_a_token_of_an_earlier_epoch` in `crates/logkv-compute/tests/tokens.rs`.
