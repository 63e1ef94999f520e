# WA73: the store's time followed a backward step of the bucket's clock at a takeover

Status: fixed

- **Found by** an independent model test of the fix of [WA63](WA63-store-time-steps-back-at-handoff.md), on the running programs.
- **Symptom.** The store is idle, and the bucket's clock steps back by 4.5 s. At a handoff the store's time stepped back by 5 s, and a call that was delayed by 8 s replaced a later change.
- **Cause.** The successor dropped the inherited time if the bucket's clock contradicted it, because an old one may have drifted. An idle predecessor had not noticed the step, so no commit time held the clock.
- **Fix.** An inherited time of at most 30 s of age always counts. The successor then runs 10% slower, as its predecessor would have.
- **Cost.** Commit times stay ahead of the bucket's clock for ten times the step, as without a takeover.
- **Test.** `store_time_continues_at_a_takeover_after_the_bucket_clock_has_stepped_back` in `crates/logkv-sequencer/tests/log/settings.rs`, which failed without the fix.
