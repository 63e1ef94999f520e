# WA12: after a move, the follower understated its lag

Status: fixed

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** `logkv_copy_lag_seconds` was 7 while the copy lacked writes of 47 s ago.
- **Cause.** The lag started at the follower's uptime unless the destination had a copy's record, and a fenced store gets one only during the start, without a `complete_time`.
- **Fix.** The conversion records the earlier of the last commit's time and the terminal claim's, and the follower takes its lag from the record with which it starts.
- **Cost.** One HEAD.
- **Test.** `test_follower_that_converts_a_source_counts_its_lag_from_the_last_write`.
