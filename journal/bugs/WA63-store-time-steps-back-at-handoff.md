# WA63: the store's time stepped back at a handoff, so a delayed change replaced a later one

Status: fixed for a successor that has followed its predecessor. Open after a restart of all sequencers

- **Found by** an independent model test of the fixes of WA13 and [WA36](WA36-handoff-and-upgrade-events.md). It is a regression of the two.
- **Symptom.** The active sequencer's wall clock leads by 0.9 s, the standby's lags by 0.9 s, and the store is idle. A caller takes its ID's time from `logkv-time-us`, and its call is delayed by 3 s.
  A handoff and another caller's change complete meanwhile, and the delayed call replaces that change.
- **Cause.** `CommitClock::new` started at the successor's wall clock, bounded only by the last commit time. The header follows the sequencer's clock since WA13's fix, and the holder commits nothing at a handoff since WA36's.
- **Fix.** A successor starts no earlier than the predecessor's clock as the heartbeats have reported it, unless the bucket's clock contradicts that. It then runs 10% slower until it meets its own wall clock.
  The reported origin includes a backward correction in progress, so that a second handoff does not step back by the rest of it.
- **Cost.** The difference counts as a step and adds no age. So such a takeover of an idle store delays expiry by twice the difference of the two wall clocks, where it was once.
- **Failed attempt.** Also continuing from the origin that the log records for the host. That origin may be old, and with a drift of 2% `moves_pauses_and_idle_periods_misdate_no_commit` found a commit 107 ms after its reply.
- **Remains.** A successor that has received no heartbeat, such as after a restart of all sequencers, starts at its own wall clock. An ID from the earlier header then leads like one from a caller's leading clock.
  With a clock that led by 1.4 s and then lagged as much, a delayed call replaced a later change in the first trial of three runs, and in the third trial of another.
  WA13's proof does not cover this, since the store itself has given out the time. Not tried: such a successor could date its first changes at the latest time that the bucket's clock allows.
  `test_id_from_store_time_replaces_no_change_after_restart_on_lagging_clock` in `tests/known_issues` is an expected failure.
- **Test.** `id_from_the_store_time_replaces_no_change_after_a_handoff_to_a_lagging_clock` in `crates/logkv-sequencer/tests/log/settings.rs`, which failed without the fix.
