# S10: weaknesses of the handshake and of old tokens

Status: fixed

**Verdict in release 0.4.** `logkv token revoke earlier-releases` ends these tokens on the store and on every later copy, and no rollback can undo it ([cluster-secret.md](../cluster-secret.md)). Until then they work on every copy, by design. `tokens_of_earlier_releases_work_until_one_revocation_ends_them` in `tests/format` replaces the expected failure.

The rest describes release 0.3.

The handshake and backups are fixed. The rest cannot be, or was not attempted.

- **Found by** a review of the code and the journal.
- **Symptom.** Whoever reached a sequencer's port could block `upgrade-format` with handshakes that name another protocol version.
- **Cause.** The version was recorded before the peer's proof was checked. An earlier release sends its proof only to a server of its own version.
- **Fix.** The server answers such a peer in the peer's version, checks its proof, and sends nothing more. For the next 5 s it answers with its own version, so that the peer reports the mismatch too.
- **A first attempt** closed that connection after 1.5 s. An old standby takes a close for a vacant epoch unless its own timeout of 1 s came first, and on an overloaded machine the upgrade tests saw unexpected takeovers. The server now waits for the standby to close.
- **Test.** `peer_of_another_protocol_version_is_refused_with_the_upgrade_order` in `crates/logkv-log/src/wire/tests.rs`.
- **Backups.** A root with the marker of `logkv backup` refuses the tokens of release 0.1, unless its nodes accept an issuer. `backup_accepts_tokens_of_release_0_1_only_if_it_replaces_its_original` in `tests/format` shows it.
- **What remains, and why no fix is possible.** In history A, a store of release 0.1 moves to another bucket and is then upgraded. In history B, the same objects are a copy beside a running original. The token and the buckets are equal,
  and A must accept it. For another tool's copy of a store that 0.3 has already served, a record of the issuer IDs in the log would tell; that was not attempted.
  `token revoke release-0.1` ends all such tokens, and only the released binary could honor that after a rollback ([token-issuers.md](../token-issuers.md)). A panic outside the wrapped parsers aborts a node; no trigger is known ([panics.md](../panics.md)).

Until release 0.4, the expected failure `test_copy_refuses_token_of_release_0_1` showed what was still open.

**Later change.** Commit c59e9f4e removed the accepted issuers, and `backup_accepts_tokens_of_release_0_1_only_if_it_replaces_its_original`.
