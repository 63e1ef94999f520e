# S10: weaknesses of the handshake and of old tokens

Status: partly fixed

- **Found by** a review of the code and the journal.
- **Symptom.** Whoever reached a sequencer's port could block `upgrade-format` with handshakes that name another protocol version.
- **Cause.** The version was recorded before the peer's proof was checked. An earlier release sends its proof only to a server of its own version.
- **Fix.** The server answers such a peer in the peer's version, checks its proof, and sends nothing more. For the next 5 s it answers with its own version, so that the peer reports the mismatch too.
- **A first attempt** closed that connection after 1.5 s. An old standby takes a close for a vacant epoch unless its own timeout of 1 s came first, and on an overloaded machine the upgrade tests saw unexpected takeovers. The server now waits for the standby to close.
- **Test.** `peer_of_another_protocol_version_is_refused_with_the_upgrade_order` in `crates/logkv-log/src/wire/tests.rs`.
- **What remains, and why no fix is possible.** A token of release 0.1 names no issuer, and its key is in every copy, so a copy cannot tell it from its own. `token revoke release-0.1` ends them all, but release 0.1 ignores that after a rollback
  ([token-issuers.md](../token-issuers.md)). The manual states both. A panic outside the wrapped parsers aborts a node; no trigger is known ([panics.md](../panics.md)).

`test_copy_refuses_token_of_release_0_1` in `tests/known_issues` shows what is still open, as an expected failure.
