# L7: a slow claim admitted a wrong wall clock

Status: fixed

**Found by** independent testing of release 0.2 on the running programs. A sequencer whose wall clock led by 40 s was paused for 40 s during its claim. Commit times followed that clock, and keys expired early.

**Cause.** The claim's duration widened the range in which the wall clock was used, and using it logged no step.

**Fix.** A reading that took over 2 s confirms no wall clock. The takeover then reads the bucket's clock again, at most twice, so that a slow
bucket does not prevent a takeover. If those readings are slow too, a logged origin, or else a wall clock, within their range is used, and the advance is a logged step.

**Cost.** Up to two probes in a takeover whose claim took seconds.

**Tests.** `pause_during_a_claim_admits_no_wrong_wall_clock` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`. Its first version passed on the old code, because the claim must
be stored at the end of the pause.
