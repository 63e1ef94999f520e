# N3O10: a late check of the index made a repairable loss permanent

Status: fixed

[DL10](DL10-writes-precede-report-of-lost-segments.md) has since removed the limit of 10 s, the late check and their tests: a sequencer always waits for the listing.

The reported case is fixed. What remains is the case that L19 gives up.

- **Found by** an independent model test of the operator's tools. It is a cost of the fix of [R2I2](R2I2-delete-markers-stop-sequencer-start.md).
- **Symptom.** The checkpoints and the last segments were deleted from outside, and the listing of `index/` took 15 s. The sequencer started an epoch after 10 s, and only then exited with the loss. The restored segments counted as late uploads.
- **Cause.** The start waited 10 s for the check, whether or not anything else vouched for the log's end.
- **Fix.** That limit applies only to a new store, and to one that has a checkpoint. A sequencer never deletes the last checkpoint, so a store without one waits for the check and claims no epoch meanwhile.
- **Second fix.** If a checkpoint survived that the log reaches, an epoch still started before the loss was found. The sequencer now keeps the name of the manifest with the highest watermark under `watermarks/`, where one listing finds it, and the check reads that manifest beside its listing of `index/`.
  Only the manifest proves a loss, so the hint refuses no store that the complete check accepts, and nothing waits for it. With the log and the checkpoints of an earlier time, the sequencer exited with the loss and claimed no epoch.
  Releases 0.1 and 0.2 started, verified and rebuilt stores that had hints.
- **Options that were not built.** A marker that holds a txid would refuse a restored store from which nobody has deleted it. A marker from each indexer costs two PUTs for each flush of each shard. A flush that waits for a checkpoint does not help against the return of an older one.
- **What remains.** The same case, if the hint is deleted too or is outdated: it follows a flush by up to 2 s and an upload, and neither an earlier release nor a sequencer with a full bucket writes it.
  It is the open case of [L19](L19-lost-last-segments.md). Waiting in that case too is R2I2 again.
- **Cost.** A store that has lost all of its checkpoints, and whose index cannot be listed within 60 s a page, starts only after a checkpoint is restored or the delete markers expire. The sequencer logs that every 10 s.
  The hint takes at most two PUTs and a DELETE every 2 s, and none in an idle store. A crash before that DELETE leaves two small objects.
- **Test.** `loss_is_reported_before_the_start_although_listings_of_the_index_time_out` in `src/roles/sequencer.rs`, and `tests/format/watermark_hints.rs`.

## Review by a model that did not write the argument

The argument holds, as that of [L19](L19-lost-last-segments.md) does. Once a new epoch has answered a read without the lost segments, taking them back would change a snapshot. So their return must not repair the log.
The remedy is to restore the whole bucket as it was before that epoch.
