# L6: a paused standby backdated commits

Status: fixed

**Found by** independent testing of release 0.2 on the running programs. A standby that took over after a pause of over a minute dated commits before the pause, and refused current request IDs.

**Cause.** It dated a heartbeat by when it read it. Its clock was then behind by the pause, so the bucket's right time looked like a step and was held back.

**Fix.** A heartbeat carries the sender's monotonic clock, which the standby returns with its own once a second. The sender computes the standby's origin from a round trip
of at most 1 s, logs it, and sends it back. No field depends on when a message is read.

**Cost.** One small message a second for each standby, in protocol 3.

**Tests.** `standby_that_was_paused_backdates_no_commit` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`. With the old clock, seeds 42, 64, 67 and 79 of the simulator's
`--takeovers` show it. The simulator already kept messages for a paused process; no pause exceeded the largest step, and no check compared commit times with true time.
