# WA3: a restored store resolved a time between the backup and the restore

Status: fixed for every copy that `logkv backup` has made, and for another tool's copy with new modification times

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
  Refusing the times of every downtime would be safe, but would fail `as_of_time=1h` after each restart. Deleting the newer objects in place is run B too.
- **Still open, though a fix exists.** A rewritten copy whose last epoch has no write has no recorded time of that claim. A search back through the claims would find an earlier one. Nor has one whose last write is from a release up to 0.3. A lossy promotion by release 0.4 left no mark.
- **Independent review.** The proof is sound for a restore that keeps every answer of the bucket. It does not cover deletions in place on a versioned bucket, whose delete markers can be listed.
- **Tests.** `time_between_a_backup_and_its_start_is_refused_and_one_of_a_restart_is_not`, `copy_with_new_modification_times_refuses_the_time_of_a_lost_write_but_not_of_a_restart`, and tests/python/test_promotion_through.py. The simulator now fails if a lost time resolves, or if any other is refused.
  `test_copy_by_another_tool_refuses_time_of_lost_write` in `tests/known_issues` is an expected failure.
