# H22: limits of large or cold clusters

Status: open

- **Found by** the project's own fault and load runs.
- **Symptom.** Each watch that catches up through a node that is no replica takes 4.25 MiB, without a bound ([memory-bound.md](../memory-bound.md)). Without sequencers, a large cluster refuses every tenant token for up to 2 minutes ([revocation-lease.md](../revocation-lease.md)). `tenant list` hangs for minutes on a partly cold cluster ([two-billion-keys.md](../two-billion-keys.md)). A successor lists across the delete markers of an interrupted deletion ([delete-markers.md](../delete-markers.md)).
- **Cause.** A forwarded catch-up's credit counts in no pool. The entries above describe the other causes.
- **Test.** `test_forwarded_catch_ups_keep_memory_bound` in `tests/known_issues/test_memory.py`, an expected failure. It shows the catch-ups.

## The delete markers

This part is fixed. A successor listed the log from the last complete deletion. It now reads each epoch's length from the first segment of the next, computes the names, and lists only beyond
each epoch's end (`checkpoints/expired_names.rs`). It repeats the deletion of at most 100,000 names. The test of [H11](H11-throttled-bulk-delete-never-completes.md) interrupts a deletion and counts the markers.
