# WA67: a past relative time is refused as a future one

Status: fixed

- **Found by** an independent model test of the clock fixes, on the running programs. 26f06ec8 and release 0.4 have it too.
- **Symptom.** The bucket's clock leads by 6 s for 3 s, and the only sequencer is then killed and restarts. A read at `as_of_time=-1ms` that waits for it gets the final error `invalid_argument`, "in the future". No wrong data is returned.
- **Cause.** The node resolves the relative time on the predecessor's extrapolated clock. The successor has received no heartbeat, and restarts from the last commit time, as in what remains of [WA63](WA63-store-time-steps-back-at-handoff.md).
  Its `check_clock_lead` sees only the absolute time.
- **Fix.** After that refusal the node evaluates the text again, and repeats the call if the result differs, which it does only for a relative time. The successor's heartbeats have corrected the node's clock by then. The request's timeout bounds the repeats.
- **Cost.** One more call. The time is then relative to the repeat, which is still within the request.
- **Test.** `relative_time_is_resolved_on_the_clock_of_a_successor_that_lags_its_predecessor` in `crates/logkv-compute/tests/tokens.rs`, which failed without the fix.
