# HG105: a slow read of the handoff's request delayed every takeover

Status: fixed

- **Found by** an independent model test of the fix of WA64, on the running programs. It is a regression of that fix.
- **Symptom.** While the GETs under `handoffs/` hung, a takeover after a kill took 15 s instead of 1 s, and writes got 503. No handoff had been requested.
- **Cause.** The recovery tolerated an error of that optional read, but waited for all of its attempts.
- **Fix.** It waits for at most 2 s.
- **Cost.** A handoff whose standby has missed the offer has no admin event if the read takes longer, as if it had failed.
- **Not changed.** After a claim without a segment, the recovery still requires the requests of the earlier epochs.
- **Test.** `takeover_does_not_wait_for_a_stalled_read_of_the_handoff_request` in `crates/logkv-sequencer/tests/log/handoff_events.rs`, which failed without the fix.
