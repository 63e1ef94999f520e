# Format 6

## Problem

Release 0.6 changes recovery, the index, the log and the API over several builds, and a user may store data with each of them. Format 5 gained fields between builds without a rule, so
[clusters of two of its builds](../CHANGELOG.md#050) had to stop completely. This file gives each planned addition its place once. **Only the rows marked as built exist**; the others are a design, and no code anticipates them.

## Rules

1. While the store has format 5, a process writes and sends only what release 0.5 understands. The gate is `settings.format_version >= V6` on a node, and `term.format_version` on the sequencer. It changes only between epochs.
2. An addition is a last field with `#[serde(default, skip_serializing_if)]`, a named variant, or a new kind of object. Its default means what the first build did, so everything that an earlier build wrote still opens.
3. An object that has an addition returns `V6` from `Stored::get_format_version`. One without it keeps its bytes and its version. A segment's header has an addition if one of its records has.
4. A postcard message gains only variants at its end. A hint that a receiver may ignore is `Trailing`, needs no gate, and so has one code path in both formats. Prefer that, or a value that each process derives.
5. A few messages of the public interface, such as `Error`, are also sent as MessagePack arrays. A field that one of them gains must be skipped there.
   The first such field broke the rolling upgrade unnoticed, so `public_messages_have_the_fields_that_release_0_5_decodes` now counts them.
6. A fixture is never rewritten. A build that stores an addition adds a fixture `format-6-NAME`.

### How an earlier build of 0.6 refuses a later one

| It meets | Result |
|---|---|
| An intact envelope of version 6 that it cannot decode | **Built.** `NewerFormat`: "needs a newer release of logkv: it has a part of format 6 that this build lacks". It is not corrupt, so `verify`, `rebuild-index` and the sequencer's repairs delete nothing |
| Such a claim | The same error, at which a sequencer exits before it claims, a node exits, and a command fails |
| An unknown message | It closes the connection, which names no cause |

So a build of 0.6 opens what every earlier one has stored, but two builds may not run together in format 6: stop the cluster to change between them. Release 0.5 reaches any build one process at a time, through format 5.
The first design had a revision in the claim for rolling upgrades between builds. It was dropped, since no release would ever use it.

Rejected: a format version for each build, since a rolling upgrade spans only adjacent versions, and release 0.5 must reach the last build in one step. Ignoring unknown fields, since a reader that skips a pack or a condition answers wrongly.

## Additions

### Recovery and scale

Nothing here is stored, so a rollback needs no conversion.

| Need | Place | Gate | In format 5 |
|---|---|---|---|
| Each replica's lag and apply rate | **Built.** `NodeReport::progress`, `Trailing` | None | The same. A node of 0.5 sends none, and counts as unknown |
| A write's remaining timeout | **Built.** `WriteHeaders::timeout`, `Trailing` | None | The same. A node of 0.5 sends none, which counts as 10 s |
| The rate for each shard | **Built.** The sequencer computes and enforces it, so it needs no message. If nodes must enforce it later, it is a `Trailing` map on `SequencerMessage::Heartbeat`, and not in the view, whose version every change would raise | None | The same |
| Catch-up from peers | **Built.** `ShardMessage::Reference` and `LocatedOrder`, which name a slice's bytes in the bucket. `Purpose::Slices` between nodes, and `Purpose::RecentSlices` to the sequencer, with `SliceRequest` and `SliceReply` | V6 | `Purpose::CatchUp` carries whole slices |
| Relays: the groups | **Built.** Nothing is sent: each node derives them from the view's nodes and zones | V6 | No relays |
| Relays: the transport | **Built.** `Purpose::RelayLink` and `Purpose::Trunk` with `RelayMessage`, and `Marker` frames on a member's own connections. A member sends markers only in a cluster with relays. An earlier build ends a connection with one that it lacks | V6 | Not used |
| Relays: leases and horizons | No new proof, since a relay decodes no message. Each member still makes its own handshake, so `upgrade-format` sees its versions | | |

### The index

| Need | Place | Gate | In format 5 |
|---|---|---|---|
| Incremental sizes | **Built.** Nothing new: the indexer keeps the sizes that a compaction has counted in memory, and reports a `SizeMeasurement` as before. If they must outlast a restart, an envelope `LKTS` follows a state run's description, as its samples do | None | The same |
| Daily state runs | **Not built**, since [they do not pay](history-on-disk.md#scans). Nothing is stored for history on disk | None | The same |
| Compaction by key range | **Built.** Nothing new: the ranges have one txid, and their files are concatenated into one run. The first design, `state_ranges`, [was dropped](compaction-by-range.md) | None | The same |
| A commit for each range | **Built.** `StoredManifest::partial_base`, a last field with the first files of the next base. `state_runs[0]` then has only the other files of the old one. It is an ordinary `CommitManifest`. The fixture is `format-6-partial-base` | V6 | The ranges are committed together |

The garbage collector, `verify`, `backup` and the disk cache's pins enumerate the runs through `Manifest::iterate_runs` or `iterate_state_runs`, which a further kind of run must join.

### The fast log

[fast-log.md](fast-log.md) has the protocol. The mode changes only between epochs, and `fast-log enable` needs format 6. So a log has standard epochs, which are exactly today's, and fast ones.

| Need | Place |
|---|---|
| The operator's choice | `SettingsChange::SetFastLog(Option<[ZonalBucket; 3]>)`, `StoreSettings::fast_log`, `Setting::FastLog` and `SettingsRequest::SetFastLog`, so it has a version and an admin event. A `ZonalBucket` is a URL and an identity's ID. `OpenCopy` clears the setting |
| The epoch's mode | **Built.** `ControlRecord::StartFastLog(FastEpoch)`, with the buckets and a directory ID, valid only in slot 0, which is always in the standard bucket. The first design had it in the claim, and a model showed that this can block a store for good |
| A takeover without seals | **Built.** The empty object `ends/EPOCH-0000000000000000`, which expires like any object that the end record does not name |
| The mode of retained epochs | **Built.** `ControlState::fast_epochs`, a last field: that record by epoch, until the epoch has expired. A position does not say where its segment is, so a reader takes that from here or from slot 0. A copy has none of its source's |
| A zonal bucket's identity | `identity`, an envelope `LKZI`: a random ID, the store's ID, and the standard bucket's endpoint and URL. It is written once |
| Zonal segments, seals and fences | **Built.** `EPOCH-DIRECTORY_ID/SLOT` with today's bytes of a segment or a seal, and the empty `EPOCH-DIRECTORY_ID/fence` |
| Packs | **Built.** `packs/EPOCH/LAST-FIRST`: an envelope `LKPK` with the first position and the sizes of each segment, then the headers, then the bodies. A segment's bytes and its checksum chain are unchanged, so overlapping packs agree |
| End records | **Built.** `ends/EPOCH`: an envelope `LKEN` with the first slot that is not in the log, and the name of one object `ends/EPOCH-NONCE` in the layout of a pack, which has the unpacked segments and is written first |
| `committed_end` | Already in every segment's header. Its meaning is unchanged, and a reader may use it as the proof that one zonal copy is committed |
| The end of the packs | **Built.** Nodes do not learn it. `Call::WaitUntilStored`, a last variant that needs V6, and `Call::ConfirmLog` return once the packs have reached the committed end |
| Status | `log_mode`, in protobuf, which needs no gate |

An end record is never deleted, and values must leave the bucket after the retention. That is why its segments are a separate object, which expires like a pack. It costs one more PUT in a takeover, and the models do not have it yet.
That object is no pack, since it may hold uncommitted segments: only the end record that wins makes them part of the log.

`verify`, `backup` and the deletion of segments must know `packs/` and `ends/`. A build without the fast log would take slot 1 of a fast epoch for the log's end, but never gets there: it refuses the record in slot 0.

### The API

| Need | Place | Gate | In format 5 |
|---|---|---|---|
| Prefix conditions, between processes | **Built.** The last variant `KeyRule::UnchangedPrefix` | V6 | The node refuses the condition, and names `upgrade-format` |
| Prefix conditions, in the log | **Built.** Nothing: they join only their own request's content hash, and their failure is final without a record | | |
| Prefix conditions, through a node of 0.5 | **Built.** In protobuf a new field is skipped, so the condition would vanish. It is a `Condition` with an empty `key` and new fields, which release 0.5 refuses as an empty key | None | Refused |
| The feed of all tenants | **Built.** Nothing stored. It reads committed segments, and a tenant's deletion is already a transaction. The resume point is a txid. A node gets its part of each segment by `Purpose::Partitions` | V6 for peers | It reads the bucket |
| Digests | **Built.** Nothing stored. The hash covers a documented encoding of txid, commit time, writer and changes, and never the stored bytes, so no compaction or copy changes it. The key derives from the cluster secret and the store's ID | None | The same |
| Public keys after a rotation | **Built.** The keys of the hidden tenant `_public_keys`, which a node with several secrets writes | None | The same |
| Aggregates, newest history | **Built.** Nothing stored. The cursor has the magic `LKAG`. A node of 0.5 must refuse a forwarded request, and not skip its field, so each is a new operation | None | The forwarding node takes that refusal for `unavailable`, and tries another replica or serves it itself |
| Other clouds | Nothing stored | None | The same |

## What release 0.6 no longer writes

Format 4, and the keys of the tokens of releases 0.1 to 0.3. The first sequencer upgrades an older store to format 5, not 6, so that a rollback to 0.5 stays possible.
What remains of format 4 only reads: the identities of its last minute's request IDs, its rows of last txids, and the three rules by which its log is replayed.

Advertising format 4 in the handshake would have let a new node join a sequencer of 0.5 in that format, but also one of 0.4. Refusing to upgrade by itself would have left a stopped store of 0.4 without any program to open it but 0.5.

## The rolling upgrade from 0.5

`benchmarks/rolling-upgrade` with the release build of 0.5 and a development build of e6531927, at 7,635 requests a second on 12 cores: an upgrade, a rollback, a second upgrade and `upgrade-format 6`.
No request failed, and 37.5 million checked values had no violation. The p99 of writes was 238 ms, and that of gets 2.1 ms.

Two more runs had the catch-up from peers. In the first, other work saturated the host: no request failed and no value was wrong, but gets had a p99 of 774 ms, and the load ended before the last restart.
The second met every evaluated limit, with 238 ms and 3.1 ms.
