# DL26: `promote --force` took "no such key" for the end of a log that it could not seal

Status: fixed

- **Found by** reading the fix of [DL19](DL19-forced-promotion-gives-up-on-refusal.md), and shown on the running programs.
- **Symptom.** The source failed PUTs, and answered 404 for one segment until 4 s after the last PUT. The command exited with 0 and txid 5 of 9, with and without listings.
- **Cause.** Only a sealed end made the final reading repeat an absent segment.
- **Fix.** It also does so below the end that a listing has shown, and if one of the next 32 slots has a segment. It looks for those once, so a writer cannot keep it going.
- **Cost.** 32 GETs, and 16 s if a failed sequencer has left a gap in a log that cannot be sealed.
- **What no run can see.** Without seals and listings, a wrong 404 for every remaining segment equals the end of the log.
- **Test.** `forced_promotion_outlasts_the_brief_absence_of_a_segment_that_it_cannot_seal`.
