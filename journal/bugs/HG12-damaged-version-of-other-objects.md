# HG12: a flipped format version passes for a newer release

Status: open

- **Found by** reading the [fix](HG12-damaged-version-of-state-run.md) for state runs.
- **Symptom.** With a flipped bit in a checkpoint's version, the sequencer does not start, also after `rebuild-index`. With one in its checksum, that command repairs the store. In a layer, the reads are `unavailable`.
- **Cause.** An unknown version is refused before the checksum is compared, so that nothing deletes an object of a newer release.
- **Test.** `test_rebuild_index_repairs_flipped_version_of_checkpoint` in `tests/known_issues`, an expected failure.
