# HG43: a cache disk that stalled at the start was truncated

Status: fixed

- **Found by** an independent model test of the fix of [HG12](HG12-faulty-cache-disks.md), which caused it.
- **Symptom.** Without `--cache-size`, a data file that stalled for 25 s at the start was truncated from 235 to 16 MiB.
- **Cause.** A directory whose inspection timed out got the least capacity, and `adopt_file` truncated the file to that before the next inspection raised it.
- **Fix.** Such a capacity is marked as estimated, and a larger data file raises it.
- **Cost.** That file keeps its size until the next start, even if it exceeds half of the available space.
- **Not changed.** `logkv up` passes its nodes a [fixed size](HG12-up-keeps-initial-cache-size.md), also after a stall. With `--cache-size` and disks of different sizes, a stalled one still counts as the smallest.
- **Test.** `data_file_is_truncated_only_to_a_capacity_that_is_not_estimated` in `crates/logkv-storage/tests/storage/disk.rs`, and the tests of `src/roles/cache_directories.rs`.
