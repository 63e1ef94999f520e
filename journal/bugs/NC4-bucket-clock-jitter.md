# NC4: jitter of the bucket's clock delayed expiry

Status: partly fixed

**Found by** independent testing of release 0.2 on the running programs. A bucket whose clock led by 3 s for 4 s of every 30 s delayed a time to live of 100 s by 9 s.

**Cause.** Each forward correction is a step that adds no age, and the slow run back does not cancel it.

**Fix.** The commit clock is not corrected while the bucket's readings are within 2 s of it, so jitter up to that has no effect.

**Why no step is canceled.** Canceling a step while the clock runs back would keep true lifetimes exact, but a key that was written while the clock was ahead would
then be deleted before its commit time plus `ttl_ms`, which the API promises against. A timer stores one due time, so it cannot check both. Keys expire late, never early.

Two offsets, the current one for a new timer and the largest so far for firing, would bound the delay by one error instead of their sum. But after a large step is undone, every later key would expire late by that step for good.
Neither was built.

**Failed attempt.** The time that the commit clock loses while it runs back became a credit: that much of the next step counted as age, and a timer that was set in between was due later by the credit.
Its simulator test passed. But in a unit test of 1,500 s, a recurring error of 3 s still delayed timers by 12.4 s and history by 15 s, against a limit of 9 s. It was not merged.

**Fix for larger errors.** The commit clock does not follow a recurrence, so there is no step to cancel (`clock/recurrence.rs`). A deviation of the bucket's clock from the monotonic one looks like a stop of the sequencer's
clocks, and is followed at once. But a stop is never undone, so a deviation that ends was an error. For the next hour, the sequencer ignores one that is at most 2 s larger and twice as long as those errors, unless its wall clock confirms it.
Ages are counted as before, so nothing can expire earlier. In 23 simulated minutes, the delay by an error of 3 s fell from 103 s to at most 4 s.

**Cost.** If the sequencer's clocks stand still within that hour, for no longer than such an error was large, commit times lag by the stop for up to twice the error's duration, and at most 5 minutes.
That is an error of the size that the bucket's clock has just caused.

**Remains.** These errors still add up. Keys expire late, never early.

| Error | Why it is followed |
|---|---|
| The sequencer's wall clock shares it | Clients probably share it too, and their reads at a current time would be refused. A resumed host looks the same |
| Above `--max-clock-step`, longer than 5 minutes, or rarer than hourly | These bound the cost above |
| The first in each epoch | The log does not record the errors |
| Over 2 s larger than the earlier ones, or over twice as long | It may be a real step |

**Tests.** `jitter_of_the_bucket_clock_delays_no_expiry`, `recurring_error_of_the_bucket_clock_delays_expiry_once` and `step_after_an_error_of_the_bucket_clock_is_followed_unless_it_resembles_that`
in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`.

`test_jitter_of_shared_clock_does_not_delay_expiry` in `tests/known_issues` shows what is still open, as an expected failure.
