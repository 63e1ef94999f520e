# WA3: a restored store resolved a time between the backup and the restore

Status: fixed for every copy that `logkv backup` has made, for another tool's copy with new modification times, and for deletions in a versioned bucket. What remains leaves no sign in the bucket: a restore that keeps those times, `promote --force` of release 0.4, and its backup of a store that it has truncated

- **Found by** an independent model test of copies, on the running programs. It was a stated limit.
- **Symptom.** A read at the commit time of a lost write returned the backup's state without an error, while the same read by txid was refused.
- **Cause.** A time resolved to the last segment before it, as during an outage.
- **Fix.** The log already shows the interval: it ends at the segment with the record `OpenCopy`. When a time lies before the first segment of an epoch, the sequencer reads that header once, and answers
  `history_expired` with `previous_txid`. A planned promotion loses nothing, so its interval stays readable. A forced or truncating one adds `OpenCopy(0)` to its own segment, which release 0.4 ignores.
  This needs no new field, covers the restores of release 0.4, and is inherited by later copies.
- **A second case.** Seed 8 of the restore schedule found that a store without writes resolved every time below its floor to txid 0. A copy now refuses those as expired.
- **Cost.** Up to three GETs for the first such time of each epoch. The up to 15 s between an idle store's last segment and its backup are refused too, unless the original had resolved that time.
- **Rejected.** The copy's `complete_time` could shorten the interval, but it is on another clock, and a copy of a copy does not inherit it.
- **Another tool's copy.** The first proof overlooked the modification times, which a copy through PUT or CopyObject cannot keep. The gap before an epoch's first write records that of its claim.
  A sequencer that has met no predecessor compares the two, and after a difference of over 1 s it opens the bucket as it does a backup. That costs a GET and a HEAD, beside its other requests.
  A stopped store that was moved in this way refuses the times of that downtime too.
- **What no fix can cover.** Take a bucket at time t. In run A the cluster stops at t, and restarts at t + d. In run B it writes on, and at t + d a snapshot of t replaces the bucket, with its modification times,
  while every process restarts on an empty disk. The new processes get the same answer to every request in both runs, so they treat a time between t and t + d alike. Run A must resolve it (promise: a retained time resolves), and run B must refuse it.
  Refusing the times of every downtime would be safe, but would fail `as_of_time=1h` after each restart. Deleting the newer objects of an unversioned bucket in place is run B too.
- **A last epoch without a write.** No gap records its claim's time, and none records any after a release up to 0.3. But an epoch's commit clock starts at most 2 s before its claim. So a claim that is over 2 s younger than its epoch's first segment was
  uploaded again, or preceded a forward step that the clock has held back. The sequencer then reads back to the claim of the last write, and opens the bucket as a copy unless that claim has kept its recorded time. That costs one more GET, beside the other two.
  A store without such a write has only the first sign, so a held step there makes it refuse the times of its next downtime.
- **Rejected signs.** The search through the claims alone: after a move, an old claim differs for good, so every restart before the next write would lose its downtime. The order of the modification times: a tool copies in the order of the names,
  which is the log's own order, except for `store`, and an incremental copy does not write that again.
- **`promote --through` of release 0.4** wrote no marker. But its segment has transactions, or the bucket still holds the discarded segment, which has the same link. Either now counts as the marker, and a discarded segment with later txids as the cut.
  Shown with the program of 0.4.
- **`promote --force` of release 0.4 cannot be recognized.** Let a follower be current, and stop it. In run A the source stays idle, and a planned move follows. In run B it takes a write and is cut off, and `--force` follows. In the copy, both runs of 0.4
  append the same two records, the same claim and the same empty segment, and nothing else. Run A must resolve the times up to the copy's start, and run B must refuse them.
- **Limit of the modification times.** They have whole seconds, and the two clocks may differ by 2 s. A tool that copies a claim within that time of its creation, or into a bucket whose clock lags by the delay, has in effect kept the time.
- **Tests.** `time_between_a_backup_and_its_start_is_refused_and_one_of_a_restart_is_not`, `copy_with_new_modification_times_refuses_the_time_of_a_lost_write_but_not_of_a_restart`, `copy_whose_last_epoch_has_no_write_refuses_lost_times_but_not_those_of_restarts`,
  `claim_that_is_uploaded_again_does_not_make_a_store_a_copy`, `promotion_without_a_loss_marker_refuses_the_times_of_its_discarded_segments`, and tests/python/test_promotion_through.py. The simulator now fails if a lost time resolves, or if any other is refused.
  `test_copy_by_another_tool_refuses_time_of_lost_write` in `tests/known_issues` is an expected failure.

## Verdict of an independent model review

**The two proofs are sound, and do not cover all that remains.** They cover a restore that keeps every answer of the bucket, and `--force` of release 0.4, whose `promote_copy` writes the same objects in both runs.
**Two fixes were left to try:**

- After deletions in a versioned bucket, the slot after the log's end has a delete marker. A sequencer that has met no predecessor can look for it. logkv lists no versions today.
- A backup of a store that `--through` of 0.4 has truncated can include the discarded segment that `find_discarded_segment` reads, or record the loss. The source has that evidence when the backup runs.

## Deletions in a versioned bucket

A sequencer that has met no predecessor lists the versions of the slot after the log's end, and of slot 0 of each later claim before its own. A delete marker there that is at least 1 s younger than the claim of the log's last epoch
shows that the log had continued, so it opens the bucket as a copy. An older marker is from an earlier restore, or from an earlier store in that root, whose epochs had the same numbers.

- **Rejected.** The header `x-amz-delete-marker` of a 404 needs no permission. But the recovery seals that slot, which hides the marker from the next sequencer if the first one dies.
- **Cost.** Only in a versioned bucket: one `ListObjectVersions`, beside the takeover's other requests, and one more for each claim without a segment. `deploy/s3-policy.json` has gained `s3:ListBucketVersions`.
  If the request is refused, or fails for 10 s, the sequencer warns and starts as after a restart, since a server without that request must stay usable. `object_store` has no such call, so `s3/versions.rs` changes the query of a listing.
- **Shown** on MinIO with versioning, after the deletion of an epoch's last segments: the lost time returned the older value before, and `history_expired` now. The downtime of the next restart resolves. It was not tried on AWS.
- **Not covered.** Deleting the versions themselves, or expiring the markers before the first start, leaves the bucket of run B.
- **Tests.** `test_restore_by_deletions_in_a_versioned_bucket_refuses_a_lost_time`, which fails without the fix, and `test_delete_markers_of_an_earlier_store_do_not_make_a_restart_a_restore` in `tests/python/test_lost_times.py`.

## A backup after `--through` of release 0.4

When `logkv backup` copies the claim of a promotion whose segment has no loss marker, it looks for the discarded segment in the source, and records that segment's last txid in `copy/discarded/EPOCH`. A sequencer reads that object if it finds no such segment,
and so does a backup of the backup. Every mode copies the claims in one function, so parts and followers have it too.

- **Rejected.** Copying the discarded segment. It has the same link as the promotion's, so an interrupted copy would continue its log with the writes that the operator has discarded.
- **Cost.** A few GETs for each promotion in a first copy, and one more when a time of a planned move is first read. Release 0.4 ignores the object: its `verify` and `backup --incremental` pass on such a copy.
- **A regression,** found by an independent model test: with failing GETs under `copy/`, `promote --force` took the lookup's error for an unreadable claim, and stored a substitute. `promote` now omits the lookup for the epochs that it copies itself. That has no regular test: one that was written also passed without the change, and was removed.
- **Not covered.** A copy into which release 0.4, or `promote`, has copied that claim. With an empty segment, it has the same objects as the copy of a planned move, as after `--force`.
- **Test.** `test_backups_of_a_store_that_release_0_4_has_truncated_refuse_a_lost_time` runs the program of 0.4. Both of its cases fail without the fix.
