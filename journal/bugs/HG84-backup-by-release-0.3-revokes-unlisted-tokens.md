# HG84: a store that was restored from a backup by 0.3 revoked valid tokens

Status: fixed

- **Found by** an independent model test of [HG62](HG62-revocation-of-release-0.1-ends-later-tokens.md)'s fix.
- **Symptom.** About 10 minutes after the upgrade of such a store, its nodes revoked `earlier-releases`. That ended a token that 0.3 had issued in format 1, 90 days before its expiry.
- **Cause.** That backup's object `store` does not say that 0.1 created the source, so the nodes took its catalog for complete. It also lacks the tokens that the source issued after the backup, which the copy accepts.
- **Fix.** The nodes revoke `earlier-releases` only in a store that accepts no unlisted token: `EarlierTokens::has_complete_catalog`.
- **Cost.** In such a store the operator revokes it, and the status warns until then.
- **Test.** `nodes_revoke_no_unlisted_token_in_a_backup_by_release_0_3` in `tests/format/earlier_tokens.rs`, which failed without the fix.
