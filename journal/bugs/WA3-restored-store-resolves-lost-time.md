# WA3: a restored store resolved a time between the backup and the restore

Status: fixed for every copy that `logkv backup` has made

- **Found by** an independent model test of copies, on the running programs. It was a stated limit.
- **Symptom.** A read at the commit time of a lost write returned the backup's state without an error, while the same read by txid was refused.
- **Cause.** A time resolved to the last segment before it, as during an outage.
- **Fix.** The log already shows the interval: it ends at the segment with the record `OpenCopy`. When a time lies before the first segment of an epoch, the sequencer reads that header once, and answers
  `history_expired` with `previous_txid`. A planned promotion loses nothing, so its interval stays readable. A forced or truncating one adds `OpenCopy(0)` to its own segment, which release 0.4 ignores.
  This needs no new field, covers the restores of release 0.4, and is inherited by later copies.
- **A second case.** Seed 8 of the restore schedule found that a store without writes resolved every time below its floor to txid 0. A copy now refuses those as expired.
- **Cost.** Up to three GETs for the first such time of each epoch. The up to 15 s between an idle store's last segment and its backup are refused too, unless the original had resolved that time.
- **Rejected.** The copy's `complete_time` could shorten the interval, but it is on another clock, and a copy of a copy does not inherit it.
- **What no fix can cover.** A copy by another tool has the bytes of a bucket whose cluster was stopped at that moment. A restart must resolve the times of its downtime, and it reads the same bytes.
  A lossy promotion by release 0.4 left no mark either.
- **Tests.** `time_between_a_backup_and_its_start_is_refused_and_one_of_a_restart_is_not`, and tests/python/test_promotion_through.py. The simulator now fails if a lost time resolves, or if any other is refused.
  `test_copy_by_another_tool_refuses_time_of_lost_write` in `tests/known_issues` is an expected failure.
