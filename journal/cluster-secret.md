# A secret outside the bucket

## Problem

Up to release 0.3, a process started from the bucket alone, so every key was in every copy. To keep copies apart, the code hashed the bucket's URL and modification times into the
handshake key and the tokens, and gave a backup a secret of its own and a second signature ([token-issuers.md](token-issuers.md), [store-identity.md](store-identity.md)). Each part had a case that it got wrong:

| Case | Outcome in 0.3 |
|---|---|
| Another tool's copy, or a backup of format 1 or 2 | Its reader could sign for the live store ([S4](bugs/S4-backup-holds-the-secret.md)) |
| A clone that keeps file times | It passed for the original ([L17](bugs/L17-clone-passes-for-original.md)) |
| A second name for the same bucket | It passed for a copy, and split the cluster without a message |
| `store` repaired from a backup | Every token ended ([RI2](bugs/RI2-lost-descriptor.md)) |
| Tokens of release 0.1 | Accepted on some copies ([S10](bugs/S10-unauthenticated-handshake-blocks-upgrade.md)), and refused where they were issued ([R3I3](bugs/R3I3-restored-store-refuses-own-token-of-release-0-1.md)) |

A move and a clone are indistinguishable from inside the bucket, so no further case can fix this. Only the operator knows which it is.

## Decision

`LOGKV_CLUSTER_SECRETS` is required. Each key hashes a secret with the store's ID, so one secret may serve several stores. The same secret on a copy means a replacement, and another one means another store.

| Option | Why not |
|---|---|
| Keep the secret optional | The default would still be S4 |
| Derive the keys from the admin token | Its rotation would end every tenant token, and sequencers have none |
| Store a hash of the secret, to refuse a wrong one at the start | A clone with a new secret, or a store whose secret is lost, could not start without an override |

Without that hash, a wrong secret shows only in a handshake. The first version just logged it. On an idle store, the node then took the refusal for the absence of every sequencer, became ready,
and refused every tenant token, so a rolling restart would have continued. It is now the problem `cluster_secret`, and the node stays unready. A sequencer with a wrong secret stands by for as long as the active one answers its challenges in the bucket.
A short fingerprint, which a waiting node overrides, now covers a holder that has died ([BP2](bugs/BP2-refused-processes-are-not-reported.md)).

## Tokens of earlier releases

They are HMACs under the bucket's secret, so whatever verifies them also signs them. They are verified until the ID `earlier-releases` is revoked. That is an ordinary revocation, so it needed no new record or call.
Unlike others it never expires, since a forged token may have any expiry. The old nodes' tokens, which had the admin's rights, are never accepted.

- Rewriting `store` without the secret would not help: copies keep it, and no object is ever overwritten. The revocation is in the log, so every later copy has it. An earlier copy needs it again.
- Until the revocation, these tokens work on every copy, which is more than 0.3 allowed. Confining them needs the detection that was deleted. A token that a copy issued under 0.3 is still refused by the original, through its claim.
- An operator of 0.3 with `LOGKV_TOKEN_SECRETS=S` had ended the tokens without a secret. `LOGKV_CLUSTER_SECRETS=S` looks the same as a first secret, and the bucket records nothing, so the upgrade would revive them.
  Requiring `none` in the list to accept them would instead lock out the tenants of everybody who just sets the variable. So those tokens belong to the ID `0000000000000000`, which the old release can revoke before the upgrade.

With the real binaries of 0.1, 0.2 and 0.3, each token got 200 after the upgrade and 401 after the revocation: on the original, on this release's backup, and on the backups of 0.2 and 0.3. After 0.3 had revoked `0000000000000000`, its token without a secret got 401 at once.

## A copy with the same secret

| From | To | What stops it |
|---|---|---|
| The copy's processes | The original's sequencer | The object that a first handshake creates (`wire/bucket_proof.rs`) |
| A node | The other store's sequencer, at a known address | The sequencer's claim must be in the node's bucket |
| A standby, or a node's writes and shard feeds | The same, with an equal epoch number | The connection names the claim, not the epoch |
| A node's shared writes | The other store's node | The connection names the recipient's random ID |
| The copy's token | The original | The token names a claim that the original lacks |
| The original's token | The copy | Nothing, if the copy has its epoch's claim. That is a restore |

The third row was open in 0.3 for clones, and would now have been for every copy. With epochs instead of claims, the test's paused standby never took over, and a write to the original timed out.

The copy lacks the original's later revocations and tenant deletions, so a token that those ended works there. A token of a later generation is `unavailable`, and never reads the deleted tenant's data.
Whoever operates the copy has the secret, and can sign for the original. Hence a copy that runs beside its original needs a new secret.

A restore refuses the tokens of epochs that began after the backup, which `LOGKV_ACCEPTED_TOKEN_ISSUERS` could admit. They look exactly like a clone's tokens on its original.

## Two full buckets

If neither side could create the handshake's object, a node of 0.3 joined read-only, so a clone's node answered with the original's values. That mode is deleted.
The sequencer frees space from its reserve, so only a bucket in which deletions free nothing, such as a versioned one, now keeps a new process out until it has capacity.
Proving the bucket by deleting an object of the reserve was considered and not built: the clone's own sequencer deletes the same names, and there are only 64.
Objects that only their creator hands out have no such race, and now let a process join ([R2I3](bugs/R2I3-node-cannot-join-while-puts-fail.md)).

## The source of a backup

A continued backup compared the source's location with the first run's. Each marker now holds the end of the source's log, with its checksum, and a later run's source must contain it.
Continuing an older backup's restore from a newer one of the same history is therefore allowed. If a live source has advanced during the first run, and the second uses an older copy of it, the verification finds the extra segments.
It cannot find those that a paused first run uploads after the second has ended.
