# RC1: a pause after a claim backdated commits on a host whose clock was behind

Status: fixed

**Found by** an independent review of the new commit clock, on the running programs. After a pause of 30 s, a put was visible as of a time before it was sent, and an expired token was accepted.

**Cause.** The claim's reading was 30 s early and as uncertain. The first fix of L7 read the bucket again only if the wall clock was inside that range, so a wall clock at or below its start left the early estimate in use.

**Fix.** Any reading that took over 2 s is repeated, and confirms no wall clock.

**Cost.** A takeover on a bucket whose PUT takes over 2 s sends two probes first.

**Test.** `pause_after_a_claim_backdates_no_commit_on_a_host_whose_clock_is_behind` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`.
