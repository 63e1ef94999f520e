# Signed digests

## Problem

`audit` could only ask the operator's own store, and nothing once the tenant was deleted. An export's CRC-32 and the log's XXH3 detect accidents, but anybody can recompute them.

## What is hashed

The hash covers the transactions as the interfaces show them, and never stored bytes, so no compaction, split or copy changes it, and a verifier needs 30 lines.

| Form | |
|---|---|
| One SHA-256 over the range | Rejected. A node that fails after minutes of a large tenant would start again, and so would a resumed export, since the state of the hash cannot be sent or trusted |
| A chain for each tenant, kept by the sequencer or the index | Rejected. It is stored state on the write path, and has no prefixes |
| A Merkle tree | Rejected. It would prove single rows, which nobody asked for, at the price of a longer verifier |
| **A chain over the range, computed during a replay** | Built. The digest of a first part is the whole state, and its signature lets any node trust it |

## A digest is an option of a replay

The first plan was a unary call with a cursor. But an export starts at the floor, which may advance between its replay and a second call for the digest, and the store would read the history twice.
So each batch of a replay carries the signed digest up to it, and `digest` is a replay that omits the transactions. Resumption, heartbeats, access control, limits and usage are then the replay's own, in all three clients.
The node that has the client's call signs, so the replica may be of release 0.5. If that node itself is, it ignores the option, and the client drops it for the rest of the range, so that no digest covers only the end.

A node continues a digest only if one of its current keys has signed it, and if it ends where the replay starts. Otherwise a client could have any hash signed.

## Old keys

The first design recorded a key in the settings before its first signature. That makes a read write to the log, which a node on a copy or without a sequencer cannot do, and adds to the stored format.
A key needs recording only when it is replaced, and every rotation passes through nodes with two secrets. So those write both public keys to a hidden tenant, which works in format 5 too and is in every backup.

## Results

100,000 transactions of 1 KiB, cached, on a development build and a busy machine. Each cell has three runs, in seconds.

| | |
|---|---|
| `logkv history --json` | 0.35, 0.44, 1.41 |
| `logkv digest` | 0.23, 0.35, 1.04 |
| The digest over HTTP; in Python | 0.23, 0.37, 2.72; 0.26, 0.30, 0.49 |
| `logkv export --history`, with its digest | 0.33, 0.47, 2.24 |
| `logkv audit --public-key` | 0.76, 1.23, 3.16 |
| The digest of 10 transactions, in Python | 0.005, 0.003, 0.009 |

So a digest is as fast as its replay. The audit encodes each row again and compares it, so that a row can hold no field that the hash omits.
