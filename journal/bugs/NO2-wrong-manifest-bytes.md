# NO2: an object with another object's bytes was served

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** After something outside replaced the current manifest by an older one or by another shard's, acknowledged keys were 404. The next image made the loss permanent.
- **Cause.** Manifests, closed windows and their lists did not hold their names. Time chunks, checkpoints and claims hold what their names derive from, but no reader compared the two.
- **Fix.** The name of a manifest, a window or a list ends in the checksum of its bytes, and the readers of the other three compare the name. A mismatch is `data_corrupt`.
  Segments, layers and snapshots proved their names already.
- **Rejected.** The name inside the object needs a new layout, and so would protect only format 3. Earlier releases accept the longer names, so every format has the checksum.
- **Objects of earlier releases** have no checksum in their names. Their manifests must have the watermark and the size that the log records, and their windows the txids that the manifest records. `rebuild-index` replaces them all.
- **The lead** that gets stayed 404 after `rebuild-index` needs a replica that has served the wrong manifest, and has cached its answers as rows. A refused manifest fills no row, and the test reads through one replica before and after the rebuild.
- **Cost.** 20 more bytes in each name, and one more hash of each such object.
- **Tests.** `manifest_or_window_with_the_bytes_of_another_is_corrupt_until_a_rebuild` in the index tests, and two in `crates/logkv-sequencer/tests/log/foreign_objects.rs`.
