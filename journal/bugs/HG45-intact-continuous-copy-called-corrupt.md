# HG45: `promote`, `verify` and `backup` called an intact continuous copy corrupt

Status: fixed

- **Found by** an independent model test of the operator's tools. Release 0.4 has it too.
- **Symptom.** While the follower ran, a command failed with "it is missing, but ... records it as committed". Nothing was lost, and a repeat could pass.
- **Cause.** A follower's segments arrive out of order. `LogReader::find_verified_end` listed the log and then read the copy's record. In between, the follower had stored the missing segment and recorded a later head.
- **Fix.** A segment counts as lost only if a listing after the reading of the record still lacks it. If the log has grown, the check repeats at its new end, at most up to the committed end that it first read.
- **Rejected.** Reading the record before the second listing would add requests for every store whose writer commits during the first one.
- **Cost.** One more listing before the error, and a reading of the record and a listing for each gap that a follower fills meanwhile.
- **Test.** `segment_that_is_recorded_after_the_listing_is_corrupt_only_if_it_is_missing`.
