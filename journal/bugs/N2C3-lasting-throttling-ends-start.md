# N2C3: seconds of throttling ended a starting sequencer

Status: fixed

- **Found by** an independent model test of the core, as a variant of [H16](H16-throttled-probe.md).
- **Symptom.** A sequencer exited if the bucket answered `SlowDown` for 4 s of its start.
- **Cause.** H16's fix repeated the test of `If-None-Match` for 8 rounds, and a refused round takes no time. The other requests of the start had such limits too.
- **Fix.** Once the bucket has answered at all, a sequencer repeats the whole opening of the store after a transient error, as a node does. `SlowDown` counts as an answer.
- **Cost.** A process behind a proxy that answers only 503 now waits and logs it, instead of exiting.
- **Test.** `sequencer_starts_after_a_minute_of_throttling` in `crates/logkv-sequencer/tests/log/bucket_mistakes.rs`. It does not cover the program's first check of the bucket.
