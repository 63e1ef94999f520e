# Deduplication

## Problem

A retry must get its original txid for 60 s, across takeovers and restarts. At 1 million writes/s that is 60 million request IDs, on
the one task that orders all writes.

## Where the IDs are stored

| Option | Cost | Verdict |
|---|---|---|
| In each checkpoint | About 1 GB every 2 s at that rate (estimated) | Rejected |
| Only in the transactions | Recovery reads 65 s of the log: 8.5 GB at 130 MB/s | Rejected |
| A sequence number per client | Small, but plain HTTP callers have no session | Rejected |
| **24 bytes in the header's directory** | Recovery reads 65 s of headers | Chosen |

The cost is a restart of every sequencer: 9,433 GETs and 4.4 s at 143 segments/s on virtual time, with 512 reads in flight. A standby
is warm and reads almost none. A standby that is still loading when it takes over now finishes that load; at first it started again.

## Loading the IDs on demand

That cost also fell on every sequencer that had been deposed or cut off. Under load it was 4-5.6 s from the claim. But an ID that was created at
T can only be in a segment that committed from T - 5 s on. So a restored state holds the IDs of the last 2 s, and records from when on it is complete.
A write with an older ID that is not in the table waits, while the headers that could hold it are read, newest first.

| Option | Verdict |
|---|---|
| More reads in flight | Not built. 512 are about 2,100 a second, and two sequencers already neared one prefix's limit |
| Load the rest in the background | Not built. Both sequencers would still read every header, for IDs that almost never return |
| **Load the rest only for a write that needs it** | Chosen. A retry after 50 s waits for an estimated 4 s, and delays no other write |

| | Before | After |
|---|---|---|
| Virtual time, 143 segments/s | 9,433 GETs, 4.4 s | 1,135 GETs, 1.4 s |
| Both sequencers killed at multiple 1: from the claim to active | 5.6 s, on separate machines | 1.0 s, on one machine (`sequencer_restart.toml`'s fault, one trial) |

In that trial writes and gets resumed 1.7 s after the kill. 98,000 gets and 20,000 writes were throttled within 5 s of the kill, while the backlog drained.
Treating an ID that is not loaded as absent gives two txids for one ID in `retry_after_restart_of_everything_gets_original_txid`, and leaving out the 5 s
fails `restarted_sequencer_loads_older_request_ids_on_demand`.

## The table

IDs are grouped by their creation time, so expiry drops whole maps and no rehash is large.

| Layout | Entry | Lookup's share of the sequencer's CPU at 100 B values |
|---|---|---|
| 64 ms groups, 64-bit txid and content hash | 24 B | 16% |
| 8 ms groups, low 32 bits of both (chosen) | 16 B | 5% |

The shares are from one `perf` run each on a shared machine, and other changes landed between them. With its load factor the table
takes an estimated 19 to 39 bytes per write: 140-280 MB at 120,000 writes/s, on the standby too.

The key is a 64-bit hash of the tenant and the ID. Two IDs of one group collide about once in 150 years at 1 million writes/s
(computed). The second write is then refused as a reused ID unless the content hashes match too, so it is not lost silently.

## Outcomes after a reconnect

A node sends its unanswered writes again. A refusal of the second attempt says nothing about the first, which may still be delayed
in the sequencer, so it becomes `outcome_unknown`. A conflict was treated likewise at first, which would have failed conditional transactions
that are in flight during a handoff. It is definite: the lookup precedes it, and a read set that conflicts once conflicts for good.

A conflict is answered only when the conflicting write has committed. Before, the node evaluated the same snapshot again and again
for the 150 ms of that upload.

## A bucket clock that steps back

A bucket clock that was 600 s ahead for 5 s moved commit times ahead, and they never decrease. Request IDs were checked against them,
while nodes and clients were sent the corrected clock, so every write failed as expired for 600 s. The sequencer now sends the later of
the two. [clock-steps.md](clock-steps.md) replaced the rule for following such a step.
