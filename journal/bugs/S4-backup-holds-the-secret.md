# S4: a reader of a backup can sign tokens for the live store

Status: fixed

**Verdict in release 0.4.** Keys derive from a required secret outside the bucket, and `logkv token revoke earlier-releases` ends what a bucket's secret can sign ([cluster-secret.md](../cluster-secret.md)). A backup's own secret is deleted. `tokens_of_earlier_releases_work_until_one_revocation_ends_them` in `tests/format` replaces the expected failure.

The rest describes release 0.3.

Format 3 is fixed. Backups in formats 1 and 2, and other tools' copies, cannot be without a key outside the bucket.

**Found by** a review of [token-issuers.md](../token-issuers.md), which recorded it as a limit.

**Cause.** A backup copied `store`, from whose secret the keys of tokens and of the sequencers' handshake derive.

**Fix.** A backup of a store in format 3 gets a new secret, and the original's public key with which it verifies a second signature in each tenant token.
[store-identity.md](../store-identity.md#a-backups-secret) has the options. A running process whose bucket is replaced by such a copy does not adopt its secret, and reports `log_damage`.

**Cost.** A tenant token has about 125 more characters. Tokens that an earlier release created do not work on such a backup. The accepted issuer's ID differs from that of a plain copy.

**What remains, and why no fix is possible.** A restore of a backup in format 1 or 2, also by the earlier release, must accept the original's tokens on request. Those are HMACs, whose verifying key also signs, and a restore has
only the backup. So whoever reads the backup has what the restore has. A new secret would end every token of the earlier releases in a disaster, and encrypting the old one needs a key outside the bucket.
Another tool copies every object, and a process starts from the bucket alone, so such a copy holds whatever the store signs with. Only a secret outside the bucket helps, which is `LOGKV_TOKEN_SECRETS`. The manual gives a reader of the bucket the admin's rights.

**Test.** `backup_lacks_the_secret_of_its_original_and_still_verifies_its_tokens` in `crates/logkv-compute/tests/tokens.rs`.

**A mistake in the fix.** The new issuer ID has 32 digits, and the option accepted only 16, so a node given the ID from the error did not start. The test set the configuration directly and missed it.
`tests/python/test_backup_tokens.py` now follows the documented procedure with the real program.

Until release 0.4, the expected failure `test_backup_in_format_2_lacks_secret_of_live_store` showed what was still open.

**Later change.** Commit c59e9f4e removed `backup_lacks_the_secret_of_its_original_and_still_verifies_its_tokens`. `backup_lacks_the_secret_and_verifies_the_tokens_of_earlier_releases` tests the present fix, that of [SE1](SE1-backup-signs-tokens-after-upgrade.md).
