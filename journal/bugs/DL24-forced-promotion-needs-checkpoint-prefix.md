# DL24: `promote --force` did not fence a source that failed only `checkpoints/`

Status: fixed

- **Found by** an independent model test of the fix of [DL19](DL19-forced-promotion-gives-up-on-refusal.md), on the running programs.
- **Symptom.** The source got no terminal claim, and acknowledged 27 writes that the copy lacked.
- **Cause.** The first PUT of a process first sends the checksum test to `checkpoints/probes/`. The in-memory bucket of the promotion's tests has no such test.
- **Fix.** A forced run skips that test for the source, whose sequencers have passed it, and sends both checksums. The destination is still tested.
- **Rejected.** A test under the object's own prefix: a server that ignores the first checksum would store a damaged object among the claims.
- **Cost.** An MD5 of each claim and seal.
- **Test.** `upload_without_the_checksum_test_has_both_checksums` in `logkv-storage/tests/storage/s3.rs`, and `test_forced_promotion_fences_a_source_that_fails_its_checkpoints` in `tests/python/test_promotion.py`, which failed without the fix.
