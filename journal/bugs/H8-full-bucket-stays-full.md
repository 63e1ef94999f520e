# H8: a full bucket is not freed, and its reserve runs out

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** Shortening the retention, as status advises, does not free a full bucket. Reads at a time, or 19 idle minutes, use up the reserve, and then latest reads stop too. Versioned and striped buckets have no working reserve.
- **Cause.** Deletion needs snapshots, which need space (`logkv-log/src/state/control.rs`), and any small create spends the reserve (`logkv-log/src/reserve.rs`).
- **Test.** `test_reads_at_current_time_leave_reserve_of_full_bucket` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure. It shows the reads at a time.
