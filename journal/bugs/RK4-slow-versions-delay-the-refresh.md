# RK4: the console's key table kept an old value under "Latest" while versions loaded

Status: fixed

- **Found by** an independent model test of the fix of W6.
- **Symptom.** With a selected key of 400 versions of 100 KB and a link of 1 MB/s, the table ignored a received change for 42 s.
- **Cause.** The panels show one snapshot, so a refresh waits for the versions. The label ignored how long it had waited.
- **Fix.** Once a refresh has been due for 3 s, for any reason, the label says *Snapshot* and *Loading newer changes*. Without that delay
  it would alternate at every write. The table itself still waits for the versions.
- **Test.** `test_snapshot_is_not_labelled_latest_while_slow_versions_delay_a_change`.
