# I5: prefaulting inflated a process to 2.5 GiB

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** After 360 MB of writes, an idle node with 512 MiB held about 2.5 GiB.
- **Cause.** The reserve was an eighth of the resident size, which each reserve raised.
- **Fix.** It is an eighth of the allocated bytes, which it does not change.
- **Tests.** `resident_pages_that_are_free_cause_no_reserve` in `src/allocator/prefault.rs`.

**Later change.** Commit 585f568b replaced that test by `reserve_follows_the_allocated_bytes_and_shrinks_at_their_limit`.
