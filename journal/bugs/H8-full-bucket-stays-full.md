# H8: a full bucket is not freed, and its reserve runs out

Status: partly fixed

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

- **Rejected.** Deleting expired segments that only deltas cover: `rebuild-index` could then not recreate the shard. A reserve as large as the largest shard: it doubles the cost of a small store.
- **Cost.** Up to 7 more images while a shard's history grows to 256 MiB, within the rule that images add a third to the deltas. In a full bucket, a time after the last commit
  does not resolve, and a successor on a new host does not count the idle time toward the age of history.
- **What remains.**
  - If no shard has a closed window above the floor, and the next flush or image does not fit, only added capacity helps. That happens if a small bucket fills within
    its first flush intervals. `test_shorter_retention_frees_bucket_that_filled_before_first_flush` in `tests/known_issues/test_infrastructure_faults.py` shows it.
  - Where deletions free nothing, the retention cannot be changed, and latest reads end with the active sequencer's process: a successor must store a claim.
  - Striped buckets were not tested.
