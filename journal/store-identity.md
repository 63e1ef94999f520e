# A copy is another store

Release 0.4 replaces the identity for clients and cursors, and the section on txids, by [txid ranges](txid-ranges.md).

## Problem

Release 0.2 identified a store by `store_id`, which every copy has, and a log by its txids, which a copy assigns again. Only the handshake and the tokens told copies apart.
So a client wrote to a backup (W2), a restore and an export were continued from another source (M2, M8), and a node mixed two logs (L9). Each bug has a file in [bugs/](bugs).

## The identity

| Option | Why not, or why |
|---|---|
| A random ID that `backup` writes into the copy | It misses the copies of other tools and of release 0.2, and needs a new format |
| The URL | Every `logkv up` has the same one, and a restore in place keeps it |
| The secret, the URL, and the modification time of `store` or of the first claim | Chosen. It needs no stored state, so it holds in every format |

As with [token issuers](token-issuers.md), one of the two IDs must match, so that rewriting one object disconnects no client. Clients, `export` and `backup` keep the identity that they met first.

## Backups

A copy starts with the marker `backup-run-0`, and ends with `backup-complete`, which follows its verification. No process opens a root with the first and without the last.

A run cannot tell whether the marker's owner is dead or paused.

| Option | Why not, or why |
|---|---|
| A lease on the marker | A paused run has hundreds of PUTs in flight, which land after any check |
| A seal at the end of the verified log | The other run still adds later epochs and checkpoints, and its segments prove a gap |
| Refuse a second run | Then "the same command continues it" needs an option that the operator must judge |
| Make late writes harmless | Chosen |

Runs create the markers `backup-run-1`, `-2` and so on, each with one conditional PUT. A run reads a state of the source, and copies it only if no later marker exists by then.
A later run therefore reads that state or a newer one, and everything that the earlier run can still write is part of its log. A run completes the copy by creating the next marker,
so that a completion and a start exclude each other. If both runs are alive, the earlier one creates another marker and the later one fails. Otherwise a job that takes longer than its interval would never end.

The first version deleted the markers at the end, as release 0.2 did. In 1 of the test's 72 schedules both runs then succeeded, with different txids: a hedged PUT had landed after the deletion,
and recreated the first marker. That could also have closed a verified copy again. Markers now stay, which removed three checks as well.

## A backup's secret

Release 0.4 has deleted it, and identifies a backup's source by its log ([cluster-secret.md](cluster-secret.md)).

A copy of a store in format 3 gets a new secret, which also changes its identity and its handshake key. It must still accept the original's tokens on request, and an HMAC key that verifies also signs.

| Option | Why not, or why |
|---|---|
| A second HMAC, under a key that only copies use | A reader of the backup could sign for the restored store, which is then the live one |
| A hash of each token in the log | A token that is newer than the backup would stop working |
| Ed25519 instead of the HMAC | Release 0.2 would refuse every new token after a rollback |
| An Ed25519 signature beside the HMAC | Chosen. The copy's `store` lists the public keys of its ancestors |

The ID that an operator accepts hashes the public key with the token's issuer ID. Otherwise the backup's own key could sign a token that names the original.

## Txids

The first write to a backup of format 3 skips to the microseconds since 2025, and nodes refuse the txids in between. A fixed distance would give two restores of one backup the same txids.
The gap waits for a write, so that a restored store's committed txid is the one that `backup` printed. Its upper end stays readable, because programs subtract 1 from a txid.
The error is `history_expired`, after which every documented program takes a new snapshot, and the console reads from the floor.

Each gap names its copy by a hash of the secret, the URL and the modification time of `store`, and an original names itself in an empty gap. So another tool's copy skips too.

A restore that keeps `store`, and a disk-level clone, look like an ordinary start. So every later epoch skips as well, and leaves its gap readable ([R2I7](bugs/R2I7-incremental-restore-reuses-txids.md)).
