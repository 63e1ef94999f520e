# HG16: a missing usage archive stops everything that follows it

Status: fixed

**Found by** an independent model review of the usage.

**Symptom.** After the newest archive was lost and the sequencer changed, nothing was recorded, no quota was measured and no segment was deleted, and no tool repaired it. A missing archive of an earlier hour failed every first backup, and the status did not name it.

**Cause.** The totals are cumulative, and every step started from them.

**Fix.**

- An archive is the sum of the previous one and the log's records. The sequencer computes a missing or corrupt one again, with the same bytes, or writes the totals that it has in memory. It lists the archives every 20 s, and the status names those that it cannot compute.
- If the newest is lost and so are the segments of its records, the totals continue from the previous one with a list of the lost hours. A period that has one of them is `data_corrupt`, since its two ends would give a number that is too low. Every tenant is measured again.
- That result is stored under the lost archive's name, so all later archives again follow from the log and one object. The sequencer confirms its leadership and reads the object again before it replaces it.
- A backup leaves out an hour's archive that its source lacks. Quotas [do not need the totals](WA7-usage-falls-behind-after-failovers.md).

**What was rejected.** Marking the lost hours within format 4, by an entry of `hour_ends` that names no object. Release 0.4 reads only a period's two ends, and would have billed a month with a gap as complete. So that one case waits for format 5.

**Cost.** One listing every 20 s. The previous archive's hour counts as lost too, since nothing shows whether that archive had ended it.

**Tests.** `missing_or_corrupt_archive_is_computed_again_from_the_retained_log` and `lost_archive_costs_only_its_hours_and_is_named_in_the_status` in `crates/logkv-sequencer/tests/log/usage.rs`, and the backup in
`hours_and_deleted_tenants_outlast_the_retention_and_a_restore` in `crates/logkv-simulator/tests/simulation/usage.rs`.
