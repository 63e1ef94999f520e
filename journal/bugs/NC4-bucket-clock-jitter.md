# NC4: jitter of the bucket's clock delayed expiry

Status: partly fixed

**Found by** independent testing of release 0.2 on the running programs. A bucket whose clock led by 3 s for 4 s of every 30 s delayed a time to live of 100 s by 9 s.

**Cause.** Each forward correction is a step that adds no age, and the slow run back does not cancel it.

**Fix.** The commit clock is not corrected while the bucket's readings are within 2 s of it, so jitter up to that has no effect.

**Remains.** A larger recurring error still adds up. Canceling a step while the clock runs back would keep true lifetimes exact, but a key that was written while the clock was ahead would
then be deleted before its commit time plus `ttl_ms`, which the API promises against. A timer stores one due time, so it cannot check both. Keys expire late, never early.

Two offsets, the current one for a new timer and the largest so far for firing, would bound the delay by one error instead of their sum. But after a large step is undone, every later key would expire late by that step for good.
Neither was built. Each recurrence is a forward step, whose delay the guarantees state.

**Failed attempt.** The time that the commit clock loses while it runs back became a credit: that much of the next step counted as age, and a timer that was set in between was due later by the credit.
Its simulator test passed. But in a unit test of 1,500 s, a recurring error of 3 s still delayed timers by 12.4 s and history by 15 s, against a limit of 9 s. It was not merged.

**Test.** `jitter_of_the_bucket_clock_delays_no_expiry` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`.

`test_jitter_of_bucket_clock_does_not_delay_expiry` in `tests/known_issues` shows what is still open, as an expected failure.
