# Format 4: one writable format, with records that can grow

## Problem

Release 0.3 wrote three formats, so that a store could roll back. About 20 sites branched on the format, and records that formats 1 and 2 lack were
[embedded](embedded-records.md) in IDs of revoked tokens. Two bugs came from the time in which a store runs in an old format:
[X1](bugs/X1-early-write-reuses-txid.md) and [N4O1](bugs/N4O1-expiry-precedes-upgrade-of-restored-backup.md). Postcard has no field counts, so each new
field also needed a frozen copy of the checkpoint, with conversions in both directions.

## Encoding

| Option | Outcome |
|---|---|
| Postcard, with a layout for each version | The state that this replaces |
| Protobuf | Not built. It needs a second set of types beside the live ones, and prost skips unknown fields silently ([format-evolution.md](format-evolution.md)) |
| MessagePack or CBOR with field names | Not built. By counting the names' bytes, a checkpoint would be about three times as large, and it is written every 2 to 3 s |
| MessagePack with structs as arrays | Chosen. `#[serde(default)]` fills an absent last field, and `rmp-serde` refuses a longer array or an unknown variant |

Sizes, and the best of 15 runs in the test profile on a loaded machine, so only the ratios of the times mean anything:

| Object | Postcard | MessagePack | Encoding, ms | Decoding, ms |
|---|---|---|---|---|
| A segment header without transactions | 66 bytes | 76 bytes | | |
| A checkpoint with 17,000 time entries | 340 kB | 442 kB | 0.7 against 2.7 | 1.1 against 1.4 |
| The same, with a retention, a token generation and three limits for each of 40,000 tenants | 2.78 MB | 3.02 MB | 17 against 25 | 33 against 37 |

The directory of a header is still one byte string, and transactions are unchanged. So are the index's objects, epoch ends and
watermark hints. Each moves to MessagePack, by `Stored::FORMAT_VERSION`, when its layout next changes.

Positions have a cost. A field is never removed or moved within a released format. A later release must write no new field until the log enables its
format. So it appends one struct for all of its fields, and omits that while it has its default. The messages between roles share these types
and are still postcard, which cannot omit a field, so they must change their encoding first.

## Old formats

`format/legacy` holds the released layouts as tuples and private structs. The obvious conversion is a `From` for each of about 20 types, which every new
field would have to extend. Instead a legacy value is encoded as format 4 and decoded as the live type. A mismatch is then found by a test and not by the
compiler, so the fixtures and `records_that_no_fixture_has_are_converted` are what checks it.

`tests/fixtures/release-*` were written by the releases' binaries under libfaketime: a killed store and a backup, with a clock step, a timer, a refusal
and revocations. Two are stores of formats 1 and 2 that release 0.3 served, which have embedded records. They replace building old releases in CI.

## The upgrade

The claim is in format 4, and that is the whole fence: an old process must read the newest claim before it can claim, recover, or read the log's end.
So the first claim is irreversible, and when to create it matters.

| Rule for a holder of an older release | Outcome |
|---|---|
| Claim after a challenge of 1.5 s, as release 0.3 did | A holder without nodes answers no challenge, so a restart of its nodes would upgrade the store |
| Never claim while its port answers | A copy's newest claim names the original's sequencer. A rehearsal of the upgrade on a copy would never start |
| Verify its handshake proof, which differs for a copy | It keeps the old handshake keys and the detection of copies by URL and modification time |
| Never claim while its port answers, unless new nodes wait and it has ignored a challenge for 30 s | Chosen. It then serves no node from this bucket. A copy of a running old store starts 30 s late |

A wrong guess was that the handshake's reply names an old holder's version. Release 0.3 answers in the *caller's* version, to authenticate it, and so looked
like a process with another secret. The first messages now end in a range of versions, which no earlier release sends.

The sequencer's `--upgrade-format` is gone, since it could have no effect. `logkv upgrade-format` and its record remain for later formats.

### With the releases' binaries

Each of 0.1, 0.2 and 0.3 ran two sequencers and four nodes on the `instant` profile, with six writers and a reader on each node; one run for each row and release.
Every acknowledged write was then read at its txid and in the history, and `verify` passed.

| Case | Result |
|---|---|
| The steps of docs/operations.md, with 35 s between the standby and the active sequencer | No early claim. About 5,000 writes, none lost or repeated, no wrong read. The longest pause of all writers was 1.2, 1.8 and 1.6 s |
| Both old sequencers and two old nodes are paused, and resumed after the upgrade. Another old sequencer and node start | No further claim, and no wrong read. The old nodes are unready |
| The old `verify`, `rebuild-index` and `backup`, with the cluster running and stopped | Each fails and names the version. On the stopped store, no object was added or removed |

One case remains. A node of release 0.1 that keeps running has no lease on its revocations, so it answered a past read with a token that was revoked after the
upgrade. Only stopping that process ends it, and the manual says so.

## Where planned records go

| Feature | Location |
|---|---|
| State runs | A last field of the manifest, which moves to MessagePack then. Their size is a last field of `IndexSummary` |
| Zones | A last field of the roster's nodes and of `EpochClaim`. They describe processes, so the log does not order them |
| Drains | A `SettingsChange`, and a map by node URL in `StoreSettings` |
| The enabled protocol version | `UpgradeFormat` and `StoreSettings::format_version` enable a release's format and messages together. Writers must then take the envelope's version from it. The handshake already has a range |
| Terminal claims | Built as `EpochClaim::successor` and `promotion_epoch` ([promotion.md](promotion.md)) |
| Usage | An object for each hour, and a control record that commits it. 40,000 counters do not belong in each checkpoint |
| Quotas | A last field of `TenantLimits`, and one of `TenantState` for a tenant that exceeds it |
| Admin history | A control record with the writer and the old and new values, beside the change, and archived like the time index |

## Not done: elapsed time in each header

An `elapsed_time` beside each commit time would replace the list of clock steps. From reading the code, it would not delete that list: the archived time chunks of an
upgraded store lack the column for a whole retention, and no object is rewritten, so their age still needs the steps and their inference. The store would have
two mechanisms. Headers and time entries can gain the field later.
