# HG12: a flipped format version passed for a newer release

Status: fixed

- **Found by** reading the [fix](HG12-damaged-version-of-state-run.md) for state runs.
- **Symptom.** With a flipped bit in a checkpoint's version, the sequencer did not start, also after `rebuild-index`. With one in its checksum, that command repaired the store. In a layer, the reads were `unavailable`.
- **Cause.** An unknown version was refused before the checksum was compared, so that nothing deletes an object of a newer release.
- **Fix.** The version is the checksum's seed. So an envelope with an unknown version whose checksum matches under a known one is corrupt. Any other is still refused as newer. The readers of a segment's header and of a layer's footer fetch the whole envelope to decide.
- **Rejected.** Calling it corrupt unless the checksum matches under the unknown version. That would delete the objects of a release that changes the checksum.
- **Cost.** One more GET before such an error. Damage to both the version and another part of an envelope still passes for a newer release.
- **Test.** `flipped_format_version_of_a_layer_is_named_as_corrupt` in `tests/cluster`, and `flipped_bit_in_a_format_version_is_corruption` and `checkpoint_with_a_flipped_format_version_is_deleted_by_the_repair` in `tests/format`.
  `unknown_format_version_is_refused_by_name` had changed only the version, which is this damage. It now also computes the checksum as a newer release would.
  In a later build without the comparison of checksums, the two tests in `tests/format` failed. That in `tests/cluster` hung in its watch, so it got a timeout, with which it failed.
