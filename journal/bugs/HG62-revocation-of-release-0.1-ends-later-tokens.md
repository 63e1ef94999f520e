# HG62: revoking the tokens of release 0.1 also ended valid tokens of 0.2 and 0.3

Status: fixed

- **Found by** reading how those releases list their tokens, during the work on [SE1](SE1-backup-signs-tokens-after-upgrade.md). It is a regression of that bug's first fix. It was shown on a store that the binaries of 0.1 and 0.3 had written, with a simulated clock.
- **Symptom.** About 10 minutes after `token revoke release-0.1`, the nodes revoked `earlier-releases`, which ended a token that 0.3 had issued while the store was still in format 1.
- **Cause.** Format 1 has no catalog, so 0.2 and 0.3 list no token there either. The nodes took an empty catalog for the end of all tokens once those of 0.1 were revoked.
- **Fix.** In a store that 0.1 has created, only the operator revokes `earlier-releases`. The status warns until then.
- **Cost.** In a store that 0.1 has created, the tokens that a reader of its bucket can sign stay valid until the operator revokes `earlier-releases`. It adds no request.
- **Test.** `token_that_release_0_3_issued_in_format_1_outlasts_those_of_release_0_1` in `tests/format/releases.rs`, which failed without the fix. `earlier_releases_are_revoked_once_no_issued_token_is_valid` had required the wrong revocation in format 1, and now makes the operator's.
