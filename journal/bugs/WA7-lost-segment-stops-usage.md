# WA7: a lost segment stops the usage and the deletion of segments

Status: open

- **Found by** reading the fixes of [WA7](WA7-usage-falls-behind-after-failovers.md) and [HG16](HG16-missing-usage-archive.md).
- **Symptom.** After a takeover, a missing or corrupt segment that is uncounted, or has a usage record that no archive has, stops all counting and the deletion of every later segment. So does a lost newest archive in format 4, once its segments have expired. The status names the object, and restoring it ends the problem.
- **Cause.** The totals are cumulative, and the segment is the only record of its part of them.
- **Test.** `test_usage_is_recorded_after_loss_of_segment_with_usage_record` in `tests/known_issues`, an expected failure.
