# DL3: `promote --force` dropped writes that it could read

Status: fixed

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** It exited with 0 and lost acknowledged writes: 326 of 381 for a copy that was far behind a slow source, and the uncopied ones if the destination failed for 1.3 s or the source
  failed only PUTs (PR6).
- **Cause.** Any error or timeout of any step was taken for the loss of the source, and ended all later steps. The steps had fixed timeouts, although their work grows with the copy's lag:
  the search for the seal listed the log from the copy's head before its extension.
- **Fix.** No step has a timeout. A probe beside it finds a source that answers nothing for 3 s, or for 10 s after a success, and counts a pause of the process as one interval. A failed step excludes no
  later one. The error of a transfer does not name its bucket, so after one the run reads the source alone as far as its segments are intact and linked, without a listing or a checkpoint. It must then
  copy all of those, and any error of that ends the command. Expired segments are an error too, since the source's index has their writes.
  The probe was [later replaced](DL14-forced-promotion-short-outage.md) by a timeout for each request.
- **Rejected.** Tagging each error with its bucket: a failed download also cancels the uploads of earlier segments, so the copy would still end too early. Reading the source's head again after a failed
  fence: that fails for a source with one lost segment or without listings.
- **Cost.** A source that answers reads and fails PUTs delays the promotion by 10 s of retries. After a failed transfer the missing segments are downloaded twice.
- **Tests.** `forced_promotion_*` in `logkv-index/tests/index/promotions.rs`, and `test_forced_promotion_copies_from_a_source_that_fails_puts`.
