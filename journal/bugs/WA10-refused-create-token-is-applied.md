# WA10: `create_token` answered `unavailable`, and created the token

Status: fixed

- **Found by** an independent model's check of recorded requests.
- **Symptom.** While the bucket was paused, the call was refused, and yet had an event and a listed token. A retry created a second one.
- **Cause.** The node converted the catalog write's `outcome_unknown`, and each attempt drew a random token ID.
- **Fix.** The outcome stays unknown. The call takes a request ID, from which the token's ID derives, with the caller and the request. The entry is written only if it is absent, and a repeat signs the entry that it finds, so it neither extends the token nor undoes a revocation. Each client sends one ID in all attempts of a call.
- **Rejected.** The table of request IDs alone would answer a repeat with a txid, but not with the token's expiry and generation.
- **Cost.** A call with an ID reads the catalog first. A node of 0.4 ignores the ID, so the clients still do not hedge the call.
- **Tests.** `creation_that_was_sent_to_a_failed_sequencer_has_an_unknown_outcome` in `tests/format/token_catalog.rs`, which failed without the fix. `repeated_creation_of_a_token_has_one_token_and_one_event` covers the repeat, and `test_all_attempts_to_create_a_token_have_one_request_id` the clients.
