# Lead: on MinIO, an object hid the directory of the same name

Status: fixed

**Found by.** A lead of an independent model test, which was then reproduced on MinIO.

**How it showed.** With an object `epochs`, the sequencer did not start although `verify` passed. With `log/0000000001`,
`verify` found no problem "up to txid 18" of 30.

**Cause.** MinIO lists nothing under `a/` while the object `a` exists, and the end of the log comes from listings.

**Fix.** `verify`, `backup` and `rebuild-index` check the next claim and the next segment with HEAD, and fail with the
object's name if the listing omits one. A sequencer finds the segments when it seals. A node that reads the log
without a sequencer makes the same check of the segments. Every process also probes the next claim with HEAD, and
finds the newest by a binary search if the listing omits it, so the store runs beside an object `epochs`.

**Cost.** One HEAD request with each listing of the claims, and one or two for each search for the end of the log.

**Tests.** `verify_does_not_take_a_hidden_directory_for_an_empty_one` in the index tests, and two in
`crates/logkv-sequencer/tests/log/foreign_objects.rs`.
