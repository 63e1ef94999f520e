# HG12: one flipped bit in a state run's format version failed reads

Status: fixed

- **Found by** an independent model test with the state on disk: 37% of the gets failed, and blamed a newer release.
- **Cause.** An unknown version is `NewerFormat`, which is not damage, so neither the reads nor the indexer bypassed the run.
- **Fix.** In a state run's files and description it is corruption. That is right even for a newer format, since the open window has the same rows.
- **Other objects** have [their own fix](HG12-damaged-version-of-other-objects.md), since nothing may delete one of a newer release.
- **Test.** `state_run_without_its_description_or_with_a_damaged_version_is_reported_and_replaced`.
  In a later build without the conversion it still passed, since the other objects' fix recognizes a flipped version alone. It now also damages the checksum, and failed with that.
