# H8: a full bucket is not freed, and its reserve runs out

Status: given up

- **Found by** an independent model test of release 0.2 on the running programs.
- **Symptom.** Shortening the retention, as status advises, does not free a full bucket. Reads at a time, or 19 idle minutes, use up the reserve, and then latest reads stop too. Versioned and striped buckets have no working reserve.

| Cause | Fix | Test |
|---|---|---|
| An indexer repeated a flush that did not fit forever, and so committed no expiry and no image | A flush or compaction that does not fit deletes its uploads and fails | `shorter_retention_frees_a_full_bucket_while_a_flush_does_not_fit` |
| The manifest that drops a window, and a small image, had no space | They may use the upper half of the reserve | The same |
| A shard with under 256 MiB of history had no closed window, so nothing could go without a new image | The first windows double in size from 2 MiB | The same |
| A flush took the freed space that the next image needed. A variant of the script with 10 MB of live values showed this after the first fixes | Once the open window has expired, its image goes first for up to 60 s | The same |
| Each read at the current time, each idle commit and each replacement of a stalled indexer spent the reserve | While the bucket is full, such reads get `throttled`, and the others do not happen | `idle_time_and_reads_at_the_current_time_spend_no_reserve`, for the first two |
| A sequencer whose segment did not fit ended its epoch, although no successor could start | It ends the epoch only once a deletion has been seen to free space | `full_bucket_whose_deletions_free_nothing_serves_latest_reads` |
| After that fix, a sequencer whose uploads then failed for another reason kept its epoch forever. An independent model test found this by reading | Such a failure ends the state of being full | `sequencer_that_loses_its_uploads_after_a_full_bucket_is_replaced` |
| A tail whose flush did not fit could never be replaced by an image | An expired tail is flushed in parts, from 256 KiB and doubling, each followed by its image. With a small image they may use the upper half of the reserve | `shorter_retention_frees_a_bucket_that_filled_before_the_first_flush` |
| Segments are deleted only up to a floor, and the floor passed the whole tail in one step. With the parts alone, the running programs had deleted no segment after 70 s | In a full bucket, the floor is recorded at doubling distances | `floor_of_a_full_bucket_passes_an_unindexed_tail_in_doubling_steps` |

With the last two, a bucket of 16 MiB that held only the log accepted writes again 70 s after the change of the retention with 0.5 MB of live values in one shard, and after 85 s with 0.8 MB in 16 shards.
With 4 MB it did not within 175 s. Each is one run.

Where deletions free nothing, a node that restarted beside a running sequencer stayed unready, which was a regression against release 0.3. It now proves its bucket by a deletion ([R2I3](R2I3-node-cannot-join-while-puts-fail.md)).
On a versioned MinIO with a full disk, it served a latest get after 1 s, and before the fix not within 40 s. Each is one run.

- **Rejected.** Deleting expired segments that only deltas cover: `rebuild-index` could then not recreate the shard. A reserve as large as the largest shard: it doubles the cost of a small store.
- **Cost.** Up to 7 more images while a shard's history grows to 256 MiB, within the rule that images add a third to the deltas. In a full bucket, a time after the last commit
  does not resolve, and a successor on a new host does not count the idle time toward the age of history.
- **What remains.**
  - If no shard has a closed window, and two images of the live values do not fit in the free space and 2 MiB of the reserve, only added capacity helps. A segment may be deleted only once its live
    values are stored elsewhere, so with any fixed reserve there is such a size. `test_shorter_retention_frees_bucket_that_filled_before_first_flush` in `tests/known_issues/test_infrastructure_faults.py` shows it with 4 MB.
  - Where deletions free nothing, the retention cannot be changed, and latest reads end with the active sequencer's process: a successor must store a claim, which fences its predecessor.
    `test_latest_reads_outlast_sequencer_in_full_bucket_whose_deletions_free_nothing` in the same file shows it.
  - Striped buckets were not tested.

## Why the remainder needs a redesign

This is from reading. Neither part is proven impossible, and neither design was built.

- **Freeing the bucket.** A larger share of the reserve only moves the size at which it fails. The 8 values of the test are overwritten in turn, so its oldest segments hold no live value, and could go without a new object.
  But nodes, backups and `rebuild-index` all start at an image and replay a log without gaps. They would need an image that omits the keys that are overwritten up to the floor, and is valid only from there.
  That is a new stored format, and a reader that took it for a whole image would answer wrongly. It would still not free a segment with one live value.
- **Latest reads.** With no successful PUT, a successor cannot fence its predecessor, which may only be paused and commits again once capacity is added. So no successor may grant a lease.
  A node could instead probe the end of the log for each latest read, since every acknowledged write is in the bucket. That is a second read path, without a sequencer, with its own rules for seals, new epochs and the floor.
