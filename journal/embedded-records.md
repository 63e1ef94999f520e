# Records that a format has no variant for

## Problem

An existing store keeps writing its format until `upgrade-format`, so that it can be rolled back. Format 2 has no record for a failed condition
([L13](bugs/L13-commit-after-condition-failed.md)), and format 1 has none for a clock step ([L20](bugs/L20-small-steps.md)). A takeover forgot both, so a
refused write could commit, and history could expire early.

## Options

| Option | Why not |
|---|---|
| Send them only to the standbys | A restart of all sequencers still forgets them |
| An object beside the log | It is not atomic with the commit, and a deposed sequencer could still write it |
| Refuse every older conditional write after a takeover | It fails all those in flight at each handoff |
| Mark steps in the low bits of commit times | Release 0.1 writes arbitrary low bits |
| **Encode the record as the ID of a revoked token that has expired** | Chosen |

None but the last was built.

## Design

Every release applies `RevokeToken` to any ID, only ever looks IDs up, and removes expired entries at later revocations. So the record is atomic with its segment,
and an earlier release continues the log as if it were absent. That is also the limit: only a record that may be ignored can be embedded.

- A checkpoint of format 1 holds the clock's record in the same way. Its expiry is the head's commit time, so a copy that an earlier release carries into a later checkpoint is ignored.
- This release records the clock in each epoch's first segment. An epoch without a record is an earlier release's, and its successor infers the steps from the time index, as before.
- The format at the record's position decides, not that of its segment: release 0.2 refuses a `RecordClock` that precedes the upgrade in the same segment.

## Limits

A sequencer of an earlier release knows neither record, so it has that release's bugs. Its `backup` and `rebuild-index` drop the clock's record too, so an ordinary revocation keeps the sum of the steps ([R2S3](bugs/R2S3-earlier-tools-drop-clock-steps.md)).
