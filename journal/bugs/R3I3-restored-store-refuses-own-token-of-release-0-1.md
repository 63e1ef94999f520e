# R3I3: a restored store refuses the tokens that release 0.1 issued on it

Status: open

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** This release's `backup` copies a store in format 1, release 0.1 serves the copy and issues a token, and the copy is upgraded. The token gets 401, "another copy of this store issued the token", which is false. `LOGKV_ACCEPTED_TOKEN_ISSUERS` admits it, but also the original's tokens of release 0.1.
- **Cause.** Since 1cade09, `crates/logkv-compute/src/access/tokens.rs` refuses every token without an issuer on a root with the marker `backup-run-0`, although release 0.1 can still run on that root.
- **Fix.** None was attempted, for lack of time. The refusal belongs to the fix of S10.
- **Test.** `test_restored_store_accepts_own_token_of_release_0_1` in `tests/known_issues`, an expected failure.
