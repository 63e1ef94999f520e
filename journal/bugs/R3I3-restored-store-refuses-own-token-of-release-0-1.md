# R3I3: a restored store refuses the tokens that release 0.1 issued on it

Status: fixed

**Verdict in release 0.4.** No store detects that it is a copy, so it accepts these tokens until they are revoked ([cluster-secret.md](../cluster-secret.md)). `tokens_of_earlier_releases_work_until_one_revocation_ends_them` in `tests/format` replaces the expected failure.

The rest describes release 0.3.

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** This release's `backup` copies a store in format 1, release 0.1 serves the copy and issues a token, and the copy is upgraded. The token gets 401. `LOGKV_ACCEPTED_TOKEN_ISSUERS` admits it, but also the original's tokens of release 0.1.
- **Cause.** Since 1cade09, `crates/logkv-compute/src/access/tokens.rs` refuses every token without an issuer on a root with the marker `backup-run-0`, although release 0.1 can still run on that root.
- **Fix.** Only of the message, which now says that the token names no store, and that a new token or the variable helps.
- **Why the refusal stays.** A token of release 0.1 holds a random ID, the tenant, the scope, the prefix and the expiry time, and no creation time. A copy in format 1 must keep the secret, so the copy and its original can issue the same bytes.
  Any rule therefore accepts or refuses the tokens of both. Accepting them reopens [S10](S10-unauthenticated-handshake-blocks-upgrade.md), including for tokens that the original has revoked since the backup, which is worse than a refusal.
- **Test.** Until release 0.4, the expected failure `test_restored_store_accepts_own_token_of_release_0_1`.
