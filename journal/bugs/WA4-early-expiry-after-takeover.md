# WA4: a key expired over 1 s early after a takeover

Status: fixed. The last second was [WA35](WA35-early-expiry-after-stopped-clocks.md)

- **Found by** simulator seed 195 with `--copies`, on one build. Later builds gave that seed another run.
- **Symptom.** The sequencer's monotonic clock lost time while its standby was down. That standby took over with a wall clock 1.5 s ahead, and a key expired earlier than the documented 1 s allows.
- **Causes.** A forward step of the commit clock moved every host's origin, although it may make up for time that only the sequencer has lost. And the age of the last commit ran from a time of the bucket's clock to one of the commit clock, which may lead it.
- **Fix.** Only a backward correction moves the other hosts' origins. After a failover to another host, the age is also at most the interval on the bucket's clock alone.
- **Cost.** A standby that was down during a true step above 2 s counts no downtime. The bucket truncates its times, so such a failover can delay an expiry by up to 1 s.
- **Tests.** `time_that_only_the_predecessor_lost_adds_no_age_on_an_absent_standby` and `lead_over_the_bucket_clock_adds_no_age_after_an_undetected_stop` in `clock/tests.rs`. Without the fix, their ages were 1.5 and 2 s too large.
