# N4O3: a terminated maintenance command left values in `TMPDIR`

Status: fixed

- **Cause.** The commands cache layers in a temporary directory, which a destructor deleted. Only SIGINT was handled.
- **Fix.** The cache's data file is unlinked from the start, and it writes no catalog.
- **Rejected.** Handling SIGTERM and SIGHUP leaves SIGKILL and aborts.
- **Test.** `killed_backup_leaves_no_temporary_file` in `tests/cluster`.
