# Confining tokens to one copy of a store

Release 0.4 has replaced this mechanism ([cluster-secret.md](cluster-secret.md)).

## Problem

Token keys derive from the secret in `store`, which every backup has. So the admin of a restored copy could create tokens for the
original, a token revoked after the backup worked on the copy, and both had the same node token, which has the admin's rights.

The opposite mistake is worse: if a store wrongly takes itself for a copy, every tenant loses access at once.

## Options

| A token is bound to | Why not |
|---|---|
| The admin token | A rotation would end every tenant token, and a node may have no admin token |
| The bucket's URL | Every `logkv up` has the same one, and so may two S3 servers |
| The URL and the endpoint | Staging and production may both use `http://minio:9000`, and one store's endpoint may change |
| The URL and the modification time of `store` | Rewriting that object with the same bytes would end every token |
| The claim of the epoch that issued it | Verifying needs a GET, and a token revoked after the backup still works on the copy |
| A record in the log for each token | The same, and it cannot protect a store in format 1 |
| Any of several IDs | Chosen |

The IDs hash the URL with the modification time of `store`, with that of the first claim, and, on Amazon S3, with nothing, since its bucket names are global.
A copy changes all of them, and rewriting one object changes one. On another S3 server, rewriting both objects cannot be told from a restore.

The IDs are a claim in the token, not a part of the key. So the error can name the ID that an operator must accept after a real
recovery, and release 0.1 still accepts the token after a rollback. A token without the claim stays valid everywhere, so that an upgrade ends no access; one revocation ends them all.

Cursors are not bound. One holds a txid and the request's parameters, and is authorized like the request.

## Readers of a copy

Whoever can read the copy's `store` has the original's secret, and can sign any claim. A process starts from the bucket alone, so whatever
it signs with is in every copy. Accepting only the tokens that the log lists would not help, because the nodes' own tokens have the admin's rights.

So `LOGKV_TOKEN_SECRETS` mixes a secret of the operator's into the key of both kinds. It cannot be the default, since a generated one would have to be stored in the
bucket. The sequencers' handshake does not use it: `rebuild-index` would need it too, and their port is not for clients.
