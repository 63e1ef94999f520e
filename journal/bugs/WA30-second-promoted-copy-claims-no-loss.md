# WA30: the forced promotion of a second copy reported no loss

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** After the first destination had taken a write and was lost, `promote --force` of another copy printed "no write is lost". A read at that write's time returned the old value.
- **Cause.** The whole log of a fenced source counted as the whole store, although the terminal claim named another copy.
- **Fix.** Only a fence for this copy omits the loss marker. The report names the other copy, in JSON as `source_successor`.
- **Cost.** The times between the fence and the second copy's start are refused even if the first took no write.
- **Test.** `second_promoted_copy_marks_the_writes_of_the_first_as_lost`.
