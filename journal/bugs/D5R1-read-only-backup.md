# D5R1: a backup in a read-only directory did not open

Status: fixed

- **Cause.** The stand-in that serves a directory created its lock file and its staging directory, and synced each directory.
- **Fix.** If the directory is not writable, it takes a shared lock and changes nothing. A write that the file system denies is a 403, which `verify` already accepts from a bucket without write permission.
- **Test.** `backup_in_a_read_only_directory_is_verified_and_restored` in `tests/cluster`. Root ignores file modes, so the test's commands run without `CAP_DAC_OVERRIDE`.
