# HG20: a handoff stops all writes while listings fail

Status: open

- **Found by** an independent model test of the fix of [DL6](DL6-writes-acknowledged-beyond-gap.md).
- **Symptom.** The bucket fails only listings, and the holder keeps acknowledging. After a planned handoff no write is acknowledged until the fault ends. Release 0.4 paused for 0.3 s, so this is a regression.
- **Cause.** From reading: a successor lists the log and the copy's records before it commits, without a fallback, and the holder resigns without knowing that it can.
- **Test.** `test_handoff_does_not_stop_writes_while_listings_fail` in `tests/known_issues`, an expected failure.
