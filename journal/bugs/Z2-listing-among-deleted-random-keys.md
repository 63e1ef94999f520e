# Z2: deleted random keys multiply the cost of a listing

Status: open, and [reduced](../sparse-scans.md)

- **Symptom.** Listing 2,000 random keys among 300,000 deleted ones takes about five times as long as without those.
  With `--memory-size 8MiB` on a loaded machine, it read 0.6, 9.4 and 7.4 MB from the disk in three runs, against 0.1 MB.
- **Cause.** Each row costs a seek in each run. The two larger figures were not investigated; a flush that reaches its timeout for shadowed ranges could explain them.
- **Test.** `test_deleted_random_keys_do_not_multiply_reads_of_listing` in `tests/known_issues`, an expected failure. No metric counts seeks, so it compares the bytes read from the disk.
  It passes with one deleted key, and 300,000 live keys in another tenant.
