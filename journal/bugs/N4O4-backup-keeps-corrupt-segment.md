# N4O4: a backup that had copied a corrupt segment could not be continued

Status: fixed

- **Symptom.** After the source's segment was restored, every further run still failed its verification.
- **Cause.** Objects were verified only after the whole copy, and a continued run skips those that the destination has.
- **Fix.** Segments, claims and time chunks are decoded before their upload. The run fails early, and names the source's object.
- **Rejected.** Deleting what the verification finds corrupt: a paused run's DELETE could arrive after another run has repaired and completed the copy.
- **Limit.** A layer has checksums only for its parts, so it is still verified after the copy. `rebuild-index` replaces a corrupt delta under a new name. After a corrupt snapshot, the backup needs an empty destination.
- **Test.** `backup_continues_after_a_corrupt_segment_of_its_source_is_restored` in `tests/cluster`.
