# Reading a fast log

[fast-log.md](fast-log.md) has the protocol. This file has the decisions on its reading side: the reader, deletion and copies.

## One reader

A position does not say where its segment is, and about 40 call sites read segments. All go through `LogReader`, which keeps its methods.

| Option for the epoch's mode | Assessment |
|---|---|
| Each caller passes the control state | Many have none: segment servers, `verify_head`, the copier, a promotion without checkpoints |
| Always list the packs too | Every read of a missing segment in a standard store takes two more requests |
| **Try the segment's own object, and look the mode up once if that is missing** | A standard store's reads do not change. Every checkpoint or state that the reader sees supplies the mode. A new reader in a fast epoch takes about five requests before its first pack |

The mode comes from slot 0, or from the newest checkpoint once slot 0 has expired. That cost one case of a forced promotion: with slot 0 expired and no readable checkpoint, a missing segment
became a failed read, and a test of the expiry refusal failed. The promotion now treats that case as absent, and the previous segment's own object also proves a standard epoch.

A shard's slices are spread over a whole pack, so few requests mean whole blocks. Reads share one listing for 4,096 slots and one GET for each MiB of a pack, within 64 MiB for each reader.
The headers and all slices of 1,000 small segments in 20 packs take 20 GETs and one listing of packs. A reader that wants every 16th segment, like a segment server or a part of a backup, downloads up to 1 MiB more for each.
A shared request is a task. With a lock or a cache placeholder, a reader that holds an unpolled stream of headers would block its own next read.

The search for the end in the zonal buckets uses only HEADs and the rule of two confirmed buckets. The models also allow three unconfirmed copies, and one copy under a later `committed_end`. Both need the bodies or a third
response, and decide only slots that the next pack decides too. An absent slot may have been released, so a listing of the packs must follow it.

## Copies unpack

The first design copied packs and end records.

| | Copy packs | **Unpack** |
|---|---|---|
| PUTs in the copy | 4 a second, or one for each 8 MiB | One for each segment, up to 500 a second. The standard log has about 140 |
| A late follower in a promoted copy | Adds packs beyond the promotion's end, which no seal can stop | Meets the seal or the claim, as today |
| Expiry, audits, parts, `--through`, and the search for unrecorded segments | Each needs a second implementation | Unchanged |
| A sequencer on the copy | Needs a rule to end an epoch without its zonal buckets | Finds a standard epoch |

Promotion is where most bugs that lost data were found, so its code in the copy stays as it is. A copy's state ignores `StartFastLog` until `OpenCopy`, as it ignores its source's manifests.
Comparing the bucket's location or its copy records instead would fail in the dangerous direction: a store that took its own fast epoch for a copied one would seal slot 1 and lose it.
The price is the copy's bill: up to three times that of a standard log's copy, since segments are now cut every 2 to 3 ms.

## A follower's lag

The packs do not show what the source has acknowledged and not packed. The first build dated each reading 2 s earlier, which bounds the unpacked writes only while the holder runs and its packs succeed.

| Option | Assessment |
|---|---|
| Date the copy by its last commit time | An idle store needs empty segments, and the commit clock may be seconds or, after a wrong step, hours ahead |
| A record each second with the packed end | Exact and without a clock, but an idle store's log grows forever |
| Find the exact end in the zonal buckets, as a backup does | A window of slots takes two round trips, so a follower in another region falls behind 500 segments a second |
| **Look up the slots 0, 1, 3, 7, … 4,095 beyond the packs at once** | The first that two confirmed buckets lack, and that no pack has afterwards, bounds the committed log. It is exact in an idle store, and otherwise at most doubles the wait for the packs |

That takes about 100 zonal reads a second, or $8 a month, and read access to those buckets. Without it the follower copies as before, and its lag grows.
The simulator's check of the lag had dated a segment by its pack, and so could not fail here. It now uses the second zonal copy.

## Manifests wait for the pack

An indexer may flush transactions that only the zonal buckets have. A manifest beyond the log proves a lost segment, so the successor of a crashed sequencer would refuse to start.
Reading the zonal end in that check was tried on paper first. With one zone lost, the last slot can be undecidable for a reader although a takeover would succeed, and a snapshot of the standard bucket would stay invalid.
So each flush calls the sequencer once, beside its own work, and that answers when the packs have reached its head. In a standard epoch it answers at once.

## Zonal leftovers

The design said that no step lists a zonal bucket. Deleting a computed range would miss a late PUT, and the segments of an epoch whose slot 0 was sealed, whose directory no state names. Both hold values.
So the active sequencer lists each whole bucket at growing intervals, and deletes every segment of an earlier epoch. Seals and fences stay, about 35 tiny objects in each bucket for a takeover.
