# P6: the first scrape after a follower's pause showed its old lag

Status: fixed

- **Found by** an independent history checker, 6 times in three runs.
- **Symptom.** `logkv_copy_lag_seconds` claimed that the copy had writes which it lacked.
- **Cause.** A timer set the gauges every 100 ms, and after SIGCONT a waiting scrape could precede it.
- **Fix.** Each scrape sets them, and the timer is gone.
- **Test.** `test_first_scrape_after_a_pause_of_the_follower_counts_the_pause`.
