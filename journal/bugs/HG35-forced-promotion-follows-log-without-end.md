# HG35: `promote --force` never ended if its source refused listings and absent objects

Status: fixed

- **Found by** an independent model test of the fix of [DL19](DL19-forced-promotion-gives-up-on-refusal.md), on the running programs.
- **Symptom.** Beside a writer, the command was stopped after 300 s and 71,644 requests. A proxy answered 403 for listings and absent objects, as S3 documents for credentials without `s3:ListBucket`.
- **Cause.** A regression from DL19, which repeats a 403 for 16 s. The GET of the next slot waited for the writer, so the reading followed the log without end. The search for the last claim failed on the same 403, so no fence was tried.
- **Fix.** While listings are refused, `AbsenceDetectingBucket` takes an object for absent if it is refused both before and after a successful read of another one. A refusal of all requests is still repeated.
  Such a source now also gets the terminal claim and the seals.
- **Rejected.** Ending the reading at the first commit time after its start: a source whose clock leads would lose committed writes.
- **Cost.** Three requests for each absent object, only while listings are refused. A 403 for a single existing object then passes for its absence.
- **Test.** `forced_promotion_ends_beside_a_writer_if_absent_objects_are_refused` in `promotions/completeness.rs` failed without the fix.
