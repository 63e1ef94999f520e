# WA35: a key expires up to 1 s early after the sequencer's clocks stood still

Status: open

- **Found by** an independent model review of the documents ([BP7](BP7-documents-contradict-each-other.md)): they promised that an expiry is never early, and also described this case as a limit.
- **Symptom.** The sequencer's clocks stand still for 1 s while its standby on another host is down. It commits a put with a TTL of 8 s and is killed, and the standby starts again.
  In four trials that differed in the fraction of a second at that start, the key was gone 7.62, 7.89, 8.10 and 7.39 s after the put was sent. Without the stop, it was 8.12 to 8.16 s.
  The commit times still differ by at least the TTL.
- **Cause.** The put's commit time is behind by the stop, and the origin that the log has for the standby's clock is not. So `CommitClock::new` starts the downtime at the last segment's modification time,
  which the bucket truncates to seconds. Its second bound, from [WA4](WA4-early-expiry-after-takeover.md), is the difference of two truncated times, and is also up to 1 s too long.
- **No fix was tried.** Starting the downtime 1 s after that modification time would be safe. It would delay every expiry by up to 1 s more after each failover to another host.
- **Test.** `test_key_does_not_expire_early_after_sequencer_clocks_stood_still` in `tests/known_issues`.
