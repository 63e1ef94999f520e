# WA27: a late repeat of `create_token` revived a revoked token's ID

Status: fixed

- **Found by** an independent model test of tokens, on the running programs.
- **Symptom.** A repeat after the token's lifetime plus one retention created a second, valid token with the ID of the revoked first one, and a second event.
- **Cause.** Only the catalog's entry remembered the request, and it expires with the revocation. Nothing checked the request ID's age.
- **Fix.** That of [WA10](WA10-request-id-creates-second-token.md), which was made independently: the log checks the ID as for any write. The independent test's script now gets `request_id_expired`.
- **Test.** `request_id_creates_one_token_whatever_the_age_and_the_body_of_its_repeat` in `tests/format/token_catalog.rs`.
