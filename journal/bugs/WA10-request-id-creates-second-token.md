# WA10: one request ID created a second token

Status: fixed

- **Found by** reading `create_token`. A test confirmed it.
- **Symptom.** A repeat with another body created a second token. So did a repeat with the same body, once the first token had left the listing.
- **Cause.** The request ID only determined the token's ID, together with the body. The log never saw it, so only the catalog's entry remembered the first attempt.
- **Fix.** The catalog's write has an ID that derives from the caller's and has its time, so the log refuses a reuse and an expired ID, as for any write. After either refusal the node looks for the earlier entry, and returns its token if there is one.
- **Cost.** The ID's time now matters, so the Rust client first asks for the topology, whose response has the cluster's time. The other clients already had it.
- **Test.** `request_id_creates_one_token_whatever_the_age_and_the_body_of_its_repeat` in `tests/format/token_catalog.rs`, which failed without the fix.
