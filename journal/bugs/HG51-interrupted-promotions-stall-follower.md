# HG51: interrupted runs kept the follower standing by until the source had expired its segments

Status: fixed

- **Found by** the simulator, in `--promotions` seed 11400432.
- **Symptom.** With a retention of 5 s, nothing copied the log for 25 s. The follower then exited, and every promotion demanded a new copy. Nothing was fenced or lost.
- **Cause.** After an outage of the source the base was old, so each run took the copy over to replace it, and was killed. Each takeover restarted the follower's 10 s.
- **Fix.** After a takeover, the follower keeps copying the log until one run has appended records for 10 s, and its next run starts from there. Any run whose next segment has expired continues over those that the copy has.
- **Failed attempt.** A standby that copied only after 2 s without progress, with the checks of a takeover, left pauses of 5 s, and the seed still failed.
- **Wrong guess.** That it shares the cause of [HG2](HG2-follower-expires-base-of-through.md). That is the copy's expiry, and this is the source's, which no pin in the copy affects.
- **Rejected.** A shorter takeover timeout: a follower would end a live run on a slow link.
- **Cost.** For 10 s after a takeover, both runs download the segments.
  Until the follower has taken over again, `promote` may still call those segments expired.
- **Test.** `standby_keeps_the_log_that_expires_while_interrupted_runs_take_the_copy_over`.
