# H16: a throttled test of the bucket ended the sequencer

Status: fixed

**Found by.** An independent model test with a proxy before the bucket.

**How it showed.** A sequencer exited if the bucket answered `SlowDown` for 200 ms of its start.

**Cause.** The test of `If-None-Match` sends single attempts, so it sees `SlowDown`, and repeated only after
`Transient`.

**Fix.** It repeats after both.

**Test.** `throttled_round_is_repeated` beside the code.
Without the fix, it gets `SlowDown`.
