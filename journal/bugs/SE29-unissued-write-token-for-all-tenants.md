# SE29: a store of release 0.1 accepted a write token for all tenants

Status: fixed

- **Found by** an independent model test of [SE1](SE1-backup-signs-tokens-after-upgrade.md)'s third fix, on the running programs.
- **Symptom.** With the secret in `store`, the test signed a token with the tenant `*`, the scope write and the ID `admin`. It wrote a tenant after the revocation of all its tokens and after its deletion, and history named the writer `admin`.
- **Cause.** Such a store needs no listing for a token of generation 0, and of the claims that no release has issued, only an operator's label and a late expiry were refused.
- **Fix.** A token with an earlier signature is refused if it may write all tenants, or if its ID is not 16 lowercase hexadecimal digits. The sources of 0.1, 0.2 and 0.3 issue neither.
- **Limits.** Releases 0.2 and 0.3 issue read tokens for all tenants in format 1, so those remain in SE1.
- **Cost.** None.
- **Test.** `store_of_release_0_1_refuses_claims_that_no_release_issued` in `tests/format/earlier_tokens.rs`, which failed without the fix. The independent test's script passes, also with a valid ID.
