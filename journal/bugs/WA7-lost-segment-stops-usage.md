# WA7: a lost segment stopped the usage and the deletion of segments

Status: fixed

- **Found by** reading the fixes of [WA7](WA7-usage-falls-behind-after-failovers.md) and [HG16](HG16-missing-usage-archive.md).
- **Symptom.** After a takeover, a missing or corrupt segment that was uncounted, or had a usage record that no archive had, stopped all counting and the deletion of every later segment, until it was restored.
- **Cause.** The totals are cumulative, and the segment is the only record of its part of them.

## Fix

Once a damaged segment has stopped the count for 30 s, the sequencer continues after it, and marks the hours that it may have had as lost, as for a lost archive. A period with such an hour is `data_corrupt`, so no bill is silently too low.

- A lost record is marked in the totals, which the next archive stores. So is a segment that is lost while a lost archive is computed again.
- Lost writes are marked in the record that skips them (`has_lost_segments`), so an archive that is computed again has the mark too. The next readable segment's header says where they end. If an epoch's first segment is lost, a listing gives the previous epoch's end.
- Two terms can now compute different bytes for one archive, if only one of them found the segment. The stored one wins, and the other term continues from it.

The 30 s are for an object that is being restored, or was damaged in transit. Waiting for the retention would keep the choice open for longer, but nothing could be billed meanwhile.

## What remains

In format 4 the count still waits for the segment, or for `logkv upgrade-format 5`. The same holds for a lost newest archive whose segments have expired. Release 0.4 computes a period from its two ends, each of which also ends periods without the lost hour.
So after a rollback it either bills the lost hours as complete, or, with an archive that it cannot read, records nothing. The second is no worse than today, but restoring the segment would no longer repair it.

**Cost.** The hours from the previous record's to the next one's are lost for good, even if the segment is restored later. If the lost record is the store's first, that range starts in 1970.

**Tests.** The four `loss_of_*_costs_only_its_hours` in `crates/logkv-sequencer/tests/log/usage.rs`, which failed without the fix at their first case while they were one test, and `segment_that_is_restored_soon_costs_no_usage`.
`test_usage_is_recorded_after_loss_of_segment_in_format_4` in `tests/known_issues` is an expected failure. Its predecessor required a successful answer for the month with the lost record, which would have been too low. It now requires a new record in the log.

## Release 0.6

Format 4 is no longer written: the first sequencer of this release upgrades such a store to format 5, which has the fix. The expected failure needed that write path, and is deleted with it.
