# S10: weaknesses of the handshake and of old tokens

Status: open

- **Found by** a review of the code and the journal.
- **Symptom.** Whoever reaches a sequencer's port can block `upgrade-format` with handshakes that name another protocol version. Tokens of release 0.1 are valid on every copy of the store, and a rollback undoes `token revoke release-0.1` ([token-issuers.md](../token-issuers.md)). A panic outside the wrapped parsers aborts a node, and failover carries the request to the others; no trigger is known ([panics.md](../panics.md)).
- **Cause.** The version is recorded before the peer's proof is checked (`logkv-log/src/wire/version.rs`). Tokens of release 0.1 name no issuer, and that release ignores the revocation.
- **Test.** `test_unauthenticated_handshake_does_not_block_format_upgrade` in `tests/known_issues/test_administration.py`, an expected failure. It shows only the handshake.
- **An attempt, not merged.** An earlier release sends its proof only to a server of its own version. So the server answered in the peer's version every 5 s, checked the
  proof, and held the connection for 1.5 s, since an old standby takes an early close for a vacant epoch. Its unit test passed, and real processes of 0.1 were still detected.
  But on an overloaded machine, 8 of 20 runs of the upgrade tests failed with it and 2 of 12 without it; each failure that was read was an unexpected takeover. The loads differed, and
  the one takeover that was traced came from a starved bucket, so this proves no harm. It needs a comparison on an idle machine.
