# Lead: on MinIO, an object hid the directory of the same name

Status: partly fixed

**Found by.** A lead of an independent model test, which was then reproduced on MinIO.

**How it showed.** With an object `epochs`, the sequencer did not start although `verify` passed. With `log/0000000001`,
`verify` found no problem "up to txid 18" of 30.

**Cause.** MinIO lists nothing under `a/` while the object `a` exists, and the end of the log comes from listings.

**Fix.** `verify`, `backup` and `rebuild-index` check the next claim and the next segment with HEAD, and fail with the
object's name if the listing omits one. A sequencer finds the segments when it seals. What remains: a node that reads
the log without a sequencer still trusts the listing, and the store stays down until `epochs` is moved.

**Cost.** Three HEAD requests for each search of these commands for the end of the log.

**Test.** `verify_does_not_take_a_hidden_directory_for_an_empty_one` in the index tests.

`test_store_on_minio_starts_beside_object_named_epochs` in `tests/known_issues` shows what is still open, as an expected failure.
