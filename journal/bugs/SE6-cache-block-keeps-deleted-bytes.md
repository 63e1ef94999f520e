# SE6: a running node's disk kept a deleted tenant's values

Status: fixed

- **Found by** an independent model test of erasure.
- **Symptom.** Without a fault, the cache file held the values long after the documented bound.
- **Cause.** An object's last block is shorter than its 16 KiB of space, and only its own pages were written. The rest kept the evicted block's bytes, and the erasure overwrites only free space. On tmpfs, even the last page was not padded.
- **Fix.** A write that fills an allocation covers all of it with zeros, on every kind of device.
- **Cost.** Up to 12 KiB more are written for each object whose last block is cached.
- **Elsewhere.** [Partial copies](SE6-partial-copy-keeps-deleted-bytes.md) had the same mistake.
- **Test.** `short_write_leaves_no_earlier_bytes_in_its_allocation` in `cache/disk/tests.rs`, which failed without the fix.
