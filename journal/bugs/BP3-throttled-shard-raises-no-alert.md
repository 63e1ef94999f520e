# BP3: `LogkvTailNearLimit` was silent while a shard's writes were throttled

Status: fixed

- **Found by** an independent model test of the alerts.
- **Symptom.** One shard's indexing stopped and all of its writes were refused, without a critical alert.
- **Cause.** The rule needed 80% of the store-wide bound. A lagging shard's writes are refused at a ratio of about 0.65, or at any ratio after 16,384 segments, and the tail then stops growing.
- **Fix.** The alert also fires if the tail is over 60 s old while requests are throttled.
- **Cost.** No metric tells the causes of `throttled` apart, so a tenant at its own limit turns an index lag of 3 minutes into this alert.
- **Test.** "A lagging shard whose writes are throttled is reported below the tail's limit" in `deploy/prometheus/alerts.test.yml`, which failed without the fix.
- **Rerun.** The tester's script still reports the bug, because it holds every gauge at its value of about 33 s into the stall, below the rule's 60 s. A copy that samples 45 s later, at an age of 78 s, passes, and fails with the rule from before the fix.
