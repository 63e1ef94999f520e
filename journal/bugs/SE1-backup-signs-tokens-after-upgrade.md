# SE1: a reader of a new backup could sign tokens for an upgraded store

Status: fixed for new copies; the live bucket and older copies until the earlier tokens have ended

- **Found by** an independent model test of upgrades. It is a regression of [S4](S4-backup-holds-the-secret.md).
- **Symptom.** After the documented upgrade from 0.3, the object `store` of a new backup yielded a token for all tenants, valid for 100 years. The upgrade also revived tokens that `LOGKV_TOKEN_SECRETS` had ended.
- **Cause.** `backup` copied `store` unchanged, and nodes always tried the bucket's secret alone. The only remedy was a revocation that the manual's steps omitted.

## Fix

- A copy's `store` has the public key that verifies the second signature of 0.3's tokens. The tokens of 0.1 and 0.2 are plain HMACs, so with a cluster secret the copy also gets the secret, encrypted. Without one it gets a hash in that field.
  The layout is that of format 4. Release 0.4 never wrote keys in that layout, so the envelope's version tells an encrypted secret from a plain one.
- Nodes honor `LOGKV_TOKEN_SECRETS` for the earlier tokens. The bucket does not record which secrets were in use, so only the environment can.
- A node revokes `earlier-releases` once the catalog has no valid token of 0.2 or 0.3. That also ends what the copies of 0.4 can sign, and takes no token from a tenant before its expiry.
- `status` says when forged tokens would be accepted. It is no problem, since `status --check` would then block every documented restart for 90 days.

## Rejected

| Option | Why not |
|---|---|
| Require the cluster secret for `backup` | Scheduled backups of upgraded stores would stop |
| A secret of zeros in the copy | A node of 0.4 would accept tokens that anybody signs with it |
| End the tokens a fixed time after the upgrade, or after a time without use | A tenant loses a token that was promised for up to 10 years, and a forger's use would keep them alive |
| Accept only tokens that the catalog lists | A reader of the bucket reads the catalog too, and each authentication would need its shard |

## What remains

An HMAC's verifying key also signs, and no object is overwritten. So a reader of the live bucket can sign for as long as one issued token must work. Release 0.1 listed none of its tokens, so their end cannot be known, and a store
that it has created needs the operator's revocation. A node of 0.4 on a new copy refuses the tokens of 0.1 and 0.2, and takes the encrypted secret for a plain one.

**Why no node can refuse the forgery and accept the issued token.** A token of 0.1 to 0.3 without an operator's secret is a deterministic function of its claims and of the secret in `store`, and from 0.2 on the catalog, in the same bucket, has every claim.
Somebody who has read the bucket at any time since the token's creation can therefore compute the issued token, byte for byte. A node sees only those bytes, so it accepts both or neither, whatever it stores or checks. Release 0.1 listed no token,
so there every set of claims may have been issued, and none can be refused. The promise that an issued token works until its expiry thus excludes the promise that no reader can sign one, and the operator chooses between them with one revocation.

The proof leaves two partial measures, and neither makes `accepts_forgeable_tokens` false. A check against the catalog would confine a forger to the issued tokens of 0.2 and 0.3, at the cost above. Replacing `store` would stop only later readers. In format 4 that
breaks the rollback, and in format 5 it needs a deletion and a creation, between which a crash leaves no store. A planned move to a new root has the same effect safely, since a copy lacks the secret.

**Cost.** One node scans the catalog every 10 minutes, up to the first valid earlier token.

**Tests.** The last three in `tests/format/earlier_tokens.rs`. Each failed with its part of the fix removed.
`test_upgraded_store_accepts_no_token_that_a_reader_of_its_bucket_can_sign` in `tests/known_issues` is an expected failure, which relies on the status.

**Verdict of an independent model review.** The proof holds for the bytes of an issued token, and for every token of a store that release 0.1 has created. It does not cover the reported harm in a store of 0.2 or 0.3: a token that was never issued,
such as one for all tenants and 100 years. A check against the catalog would refuse that, and its rejection above rests on cost. So that part is open with a fix left to try. The bug is listed, and no promise was narrowed.
