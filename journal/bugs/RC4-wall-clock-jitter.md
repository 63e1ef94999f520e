# RC4: small steps of the sequencer's wall clock delayed expiry by their sum

Status: fixed

**Found by** an independent review of the new commit clock, on the running programs. A wall clock that led by 0.8 s for 3 s of every 12 s delayed a time to live of 80 s by 5.8 s. It was a regression of the fix of L20.

**Cause.** The commit clock followed every step that the bucket's clock allowed, and running back cancels no step (NC4).

**Fix.** A wall clock that has moved by more than the allowed drift is no target for 30 s, unless the bucket contradicts the commit clock. Never following such a step was the other option; commit times would
then keep an error of up to 2 s after the wall clock's correction.

**Cost.** That error lasts 30 s. A forward step that persists for longer still delays expiries by its size.

**Test.** `jitter_of_a_wall_clock_delays_no_expiry` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`.
