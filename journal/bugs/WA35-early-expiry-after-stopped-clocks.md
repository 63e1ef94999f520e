# WA35: a key expires up to 1 s early after the sequencer's clocks stood still

Status: fixed

- **Found by** an independent model review of the documents ([BP7](BP7-documents-contradict-each-other.md)): they promised that an expiry is never early, and also described this case as a limit.
- **Symptom.** The sequencer's clocks stand still for 1 s while its standby on another host is down. It commits a put with a TTL of 8 s and is killed, and the standby starts again.
  In four trials that differed in the fraction of a second at that start, the key was gone 7.62, 7.89, 8.10 and 7.39 s after the put was sent. Without the stop, it was 8.12 to 8.16 s.
  The commit times still differ by at least the TTL.
- **Cause.** The put's commit time is behind by the stop, and the origin that the log has for the standby's clock is not. So `CommitClock::new` starts the downtime at the last segment's modification time,
  which the bucket truncates to seconds. Its second bound, from [WA4](WA4-early-expiry-after-takeover.md), is the difference of two truncated times, and is also up to 1 s too long.
- **Fix.** The age that a successor on another host counts is the larger of two lower bounds, neither of which uses the predecessor's clock: the time on the bucket's clock since the latest
  instant that the truncated time allows, and the time on its own monotonic clock since it received the segment's header. The commit times' difference only limits it.
  A successor that has not followed its predecessor first reads the bucket's clock every 50 ms until its second changes, which removes the claim's truncation.
- **Cost.** With the last header, an expiry is late by that segment's upload, where it was up to 1 s. Without it, as after a kill under load, it is late by at most the downtime and at most 2 s.
  After a restart of all sequencers in which a former standby's host wins, it is late by up to 1 s and a probe, and that takeover takes up to 1 s and 21 probes longer.
- **Rejected.** Adding 1 s alone: with the claim's truncation, every failover to another host would delay expiry by up to 2 s.
- **Wrong guess.** A test with whole sequencers on virtual time passed without the fix, since the bucket in memory does not truncate its times.
- **Tests.** `truncated_modification_time_adds_no_age_after_an_undetected_stop` in `clock/tests.rs`. With the earlier formula it fails, and counts 9.99 s of a true age of 9.1 s. WA4's two tests there had asserted ages that include the truncated second: one now has exact times, and the other expects 1 s less.
