# S10: weaknesses of the handshake and of old tokens

Status: open

- **Found by** a review of the code and the journal.
- **Symptom.** Whoever reaches a sequencer's port can block `upgrade-format` with handshakes that name another protocol version. Tokens of release 0.1 are valid on every copy of the store, and a rollback undoes `token revoke release-0.1` ([token-issuers.md](../token-issuers.md)). A panic outside the wrapped parsers aborts a node, and failover carries the request to the others; no trigger is known ([panics.md](../panics.md)).
- **Cause.** The version is recorded before the peer's proof is checked (`logkv-log/src/wire/version.rs`). Tokens of release 0.1 name no issuer, and that release ignores the revocation.
- **Test.** `test_unauthenticated_handshake_does_not_block_format_upgrade` in `tests/known_issues/test_administration.py`, an expected failure. It shows only the handshake.
