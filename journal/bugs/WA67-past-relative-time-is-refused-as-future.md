# WA67: a past relative time is refused as a future one

Status: open

- **Found by** an independent model test of the clock fixes, on the running programs. 26f06ec8 and release 0.4 have it too.
- **Symptom.** The bucket's clock leads by 6 s for 3 s, and the only sequencer is then killed and restarts. A read at `as_of_time=-1ms` that waits for it gets the final error `invalid_argument`, "in the future". No wrong data is returned.
- **Cause.** The node resolves the relative time on the predecessor's extrapolated clock. The successor has received no heartbeat, and restarts from the last commit time, as in what remains of [WA63](WA63-store-time-steps-back-at-handoff.md).
  Its `check_clock_lead` sees only the absolute time.
- **Not tried**, for lack of time. The node could resolve a relative time again after such a refusal, on the successor's clock.
- **Test.** `test_past_relative_time_is_accepted_after_clock_error_and_restart` in `tests/known_issues` is an expected failure.
