# SE1: a reader of a new backup could sign tokens for an upgraded store

Status: fixed

- **Found by** an independent model test of upgrades. It is a regression of [S4](S4-backup-holds-the-secret.md).
- **Symptom.** After the documented upgrade from 0.3, the object `store` of a new backup yielded a token for all tenants, valid for 100 years. The upgrade also revived tokens that `LOGKV_TOKEN_SECRETS` had ended.
- **Cause.** `backup` copied `store` unchanged, and nodes always tried the bucket's secret alone. The only remedy was a revocation that the manual's steps omitted.

## Fix

- A copy's `store` has the public key that verifies the second signature of 0.3's tokens. The tokens of 0.1 and 0.2 are plain HMACs, so with a cluster secret the copy also gets the secret, encrypted. Without one it gets a hash in that field.
  The layout is that of format 4. Release 0.4 never wrote keys in that layout, so the envelope's version tells an encrypted secret from a plain one.
- Nodes honor `LOGKV_TOKEN_SECRETS` for the earlier tokens. The bucket does not record which secrets were in use, so only the environment can.
- A node revokes `earlier-releases` once the catalog has no valid token of 0.2 or 0.3. That also ends what the copies of 0.4 can sign, and takes no token from a tenant before its expiry.
- `status` says when forged tokens would be accepted. It is no problem, since `status --check` would then block every documented restart for 90 days.

An independent model review found that the proof below does not cover a token that was never issued in a store of 0.2 or 0.3, such as one for all tenants and 100 years. So a second fix followed:

- A node accepts a token with the store's earlier signature only if the catalog has an entry of 0.2 or 0.3 with its ID, tenant, scope, prefix, expiry and generation.
- It reads that entry at the newest txid that it knows, which needs no sequencer, and remembers it for good. Only a read at the latest txid refuses a token. Any failure is `unavailable`.
- A lookup needs a valid signature, and a token that has neither expired nor been revoked. A node has at most 16 in flight, shared fairly by the claimed tenants, and remembers no miss.

A first version read at the committed txid, which a node that starts without a sequencer does not know. Its test failed.

## Rejected

| Option | Why not |
|---|---|
| Require the cluster secret for `backup` | Scheduled backups of upgraded stores would stop |
| A secret of zeros in the copy | A node of 0.4 would accept tokens that anybody signs with it |
| End the tokens a fixed time after the upgrade, or after a time without use | A tenant loses a token that was promised for up to 10 years, and a forger's use would keep them alive |
| Load the whole catalog when a node starts | Every node would read every token of the store from one shard at each restart |

## What remains

An HMAC's verifying key also signs, and no object is overwritten. Until the earlier tokens have ended, a reader of the secret can therefore sign:

| In | Accepted | Why |
|---|---|---|
| A store of 0.2 or 0.3 | The claims of an issued token that is still valid | The catalog has them |
| A store that 0.1 has created | Any tenant token of generation 0 that expires within 3,651 days, until the operator's revocation | No release listed a token in format 1 ([HG62](HG62-revocation-of-release-0.1-ends-later-tokens.md)) |
| A store that was restored from a backup by 0.3 in format 3 | Any tenant token that expires within 3,651 days, with the secret of that backup's source | The source went on issuing tokens that are valid on the copy, and not in its catalog |

A node of 0.4 on a new copy refuses the tokens of 0.1 and 0.2, and takes the encrypted secret for a plain one.

**Why no node can refuse the forgery and accept the issued token.** A token of 0.1 to 0.3 without an operator's secret is a deterministic function of its claims and of the secret in `store`, and from 0.2 on the catalog, in the same bucket, has every claim.
Somebody who has read the bucket at any time since the token's creation can therefore compute the issued token, byte for byte. A node sees only those bytes, so it accepts both or neither, whatever it stores or checks. Release 0.1 listed no token,
so there every set of claims of generation 0 and of a permitted lifetime may have been issued, and none of those can be refused. The promise that an issued token works until its expiry thus excludes the promise that no reader can sign one, and the operator chooses between them with one revocation.

Replacing `store` would stop only later readers. In format 4 that
breaks the rollback, and in format 5 it needs a deletion and a creation, between which a crash leaves no store. A planned move to a new root has the same effect safely, since a copy lacks the secret.

**Cost.** One node scans the catalog every 10 minutes, up to the first valid earlier token. Each node reads one entry at the first use of an earlier token, which is `unavailable` while the catalog's shard is, and keeps 32 bytes for it.
Any other copy refuses a token that 0.2 or 0.3 issued on the original after that copy was made: a disk snapshot cannot be told from its original, and that token cannot be told from a forgery.

**Tests.** The last three in `tests/format/earlier_tokens.rs`, and the two of unlisted tokens there. Each failed without its part of the fix. The earlier fixtures have no catalog, so they now serve as stores that never issued their tokens, and `listed-tokens` has whole stores.
The two `test_reader_of_bucket_*` in `tests/known_issues` are expected failures, which sign the tokens of the table's first two rows.

## Verdict of an independent model review

**The proof covers the claims that an earlier release may have issued, and a reader who already has the secret. That is not all that remains.** "Every set of claims may have been issued" is false,
and `verify_token` requires no listing for any token of a store that 0.1 has created. No attempt at these cases was made. **Fixes are left to try:**

- Format 1 has no generations, so every issued token with a generation above 0 is in the catalog. A forged one is accepted all the same. It outlasts the revocation of all of its tenant's tokens, and reaches the name's next tenant. It should need its listing.
- Every release has limited a token's lifetime to 3,650 days, so a later expiry can be refused, also in the table's third row. The expected failure for release 0.1 signs a token that expires in 2242, which the proof therefore does not cover.
- Removing the secret from `store` would stop every later reader. That was rejected for its cost, and not shown to be impossible.

## The third fix

The source of 0.2 and 0.3 confirms the first two cases: format 1 refuses each record that raises a generation, from format 2 on each token is listed before it is signed, and `MAX_TOKEN_TTL` has had one value since the first commit with tokens.

- In a store that 0.1 has created, a token with a generation above 0 needs its listing. A backup by 0.3 is exempt, since its source may have issued that token later.
- A token with an earlier signature is refused while its expiry is more than 3,651 days ahead. The last day allows for the issuer's clock. This is checked at each use, since a node caches a signature's verification, and may lack the store's time then.

`unlisted_token_of_release_0_1_has_no_later_generation` in `crates/logkv-compute/tests/tokens.rs` and `store_of_release_0_1_refuses_claims_that_no_release_issued` in `tests/format/earlier_tokens.rs` show them.
Without the fix, both forgeries were accepted. The expected failure for release 0.1 now signs claims that it could have issued. The third case was not tried.

## Release 0.6

No node verifies a token of releases 0.1 to 0.3 any more, so the secret in `store` signs nothing, and `logkv backup` omits it. The tests of their acceptance are deleted, and `tests/format/earlier_tokens.rs` shows the refusal.
A node of 0.5 still accepts them during the rolling upgrade and after a rollback, unless `earlier-releases` was revoked with that release, as the upgrade step says.
