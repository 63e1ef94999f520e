# HG101: a layer that was corrupted in transit makes every later backup to that root fail

Status: open

- **Found by** an independent model test of the operator's tools, with a proxy that flipped one bit of one GET.
- **Symptom.** The run fails with "the copy is damaged", and so does each repeat while the source's state has that layer, although both buckets are healthy. No base names the layer, so an earlier state of the copy stays usable.
  A follower stores such a layer without a verification, by reading; a planned move then refuses the copy.
- **Cause.** A layer has checksums only for its parts, and those of a value file are in its key file. So it is stored after a check of its size, verified later, and never replaced ([N4O4](N4O4-backup-keeps-corrupt-segment.md)).
- **Remedy.** Back up to an empty root.
- **No fix was built.** Deleting the layer is unsafe, since a paused run's DELETE could arrive after another run has repaired and completed the copy. Reading each layer twice would double the transfer.
  Left to try: a conditional overwrite after two equal reads of the source, which the bucket client does not offer, or rebuilding that shard from the copy's log.
- **Test.** `test_backup_continues_after_one_corrupt_read_of_a_layer` in `tests/known_issues` is an expected failure.
