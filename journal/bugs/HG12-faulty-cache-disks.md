# HG12: a stalled, full or unreadable cache disk cost more than its contents

Status: fixed

- **Found by** an independent model test of disk faults.
- **Symptom.** A node did not start while one of its two disks was stalled. One that started on a full disk, without `--cache-size`, never cached. A disk that failed every read stayed in use and was not reported, so the node downloaded its files again and again.
- **Cause.** The inspection of a directory, `Device::open` and `load_catalog` had no timeout. The default capacity was computed once, and a capacity of 0 never fails. Only a failed write degraded a device, and the probe did not read.
- **Fix of the stall.** Each directory is inspected, and each device opened, on its own thread, for which the start waits 10 s. A device that is still opening is reported, and is not written or erased. It then joins with its whole objects and blocks.
- **Fix of the full disk.** The default capacity is at least 16 MiB, so a full disk fails a write and is reported. It is measured again every 10 s, and only grows. Holes in a data file no longer count, or each measurement would raise the next.
- **Fix of the reads.** A read that fails or has wrong bytes starts a probe, which writes a free page and reads it back. Only if that fails is the device degraded, so a bad sector or an outdated catalog costs only its objects.
- **Wrong guess.** That a data file always has a free page for the probe. It grows by exactly what a small object needs, so the probe now grows it.
- **Cost.** A stalled data file delays the start by 10 s, and a stalled file system by 20 s. A device that opens late loses its partial downloads. An unreadable one loses each object that is read meanwhile.
- **`logkv up`** passes its nodes a `--cache-size`, and has [its own fix](HG12-up-keeps-initial-cache-size.md).
- **Test.** `disk_that_stalls_at_the_start_is_reported_and_returns_with_its_contents`, `disk_that_fails_every_read_is_reported_and_no_longer_written` and `raised_capacity_holds_whole_objects_and_blocks` in
  `crates/logkv-storage/tests/storage/disk.rs`, and the tests of `src/roles/cache_directories.rs`. On a full tmpfs, caching resumed 9.7 s after the space was freed.
  In later builds, the first failed without the start's timeout, the second without the probe after a failed read, and two tests of `cache_directories.rs` without the least capacity.
