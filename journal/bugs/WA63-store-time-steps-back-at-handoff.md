# WA63: the store's time stepped back at a handoff, so a delayed change replaced a later one

Status: fixed

- **Found by** an independent model test of the fixes of WA13 and [WA36](WA36-handoff-and-upgrade-events.md). It is a regression of the two.
- **Symptom.** The active sequencer's wall clock leads by 0.9 s, the standby's lags by 0.9 s, and the store is idle. A caller takes its ID's time from `logkv-time-us`, and its call is delayed by 3 s.
  A handoff and another caller's change complete meanwhile, and the delayed call replaces that change.
- **Cause.** `CommitClock::new` started at the successor's wall clock, bounded only by the last commit time. The header follows the sequencer's clock since WA13's fix, and the holder commits nothing at a handoff since WA36's.
- **Fix.** A successor starts no earlier than the predecessor's clock as the heartbeats have reported it ([WA73](WA73-store-time-steps-back-with-bucket-clock.md) has the exception). It then runs 10% slower until it meets its own wall clock.
  The reported origin includes a backward correction in progress, so that a second handoff does not step back by the rest of it.
- **Cost.** The difference counts as a step and adds no age. So such a takeover of an idle store delays expiry by twice the difference of the two wall clocks, where it was once.
- **Failed attempt.** Also continuing from the origin that the log records for the host. That origin may be old, and with a drift of 2% `moves_pauses_and_idle_periods_misdate_no_commit` found a commit 107 ms after its reply.
- **Test.** `id_from_the_store_time_replaces_no_change_after_a_handoff_to_a_lagging_clock` in `crates/logkv-sequencer/tests/log/settings.rs`, which failed without the fix.

## After a restart of all sequencers

- **Symptom.** A successor that had received no heartbeat started at its own wall clock. With a clock that led by 1.4 s and then lagged as much, a delayed call replaced a later change in the first trial of three runs, and in the third trial of another.
- **Fix.** The bucket's clock bounds the predecessor's. So changes of the settings and deletions wait until the successor's clock has passed that bound, counted from its activation, until which the nodes extrapolate the predecessor's clock.
  A standby of that successor inherits the lag, so the heartbeats carry the rest of the wait. A new store does not wait.
- **Failed attempt.** Without that field, each process waited once, from its first heartbeat. That delayed the deletions of consecutive failovers, and with a retention of 5 s `deletion_during_a_takeover_is_applied_once_and_ends_every_watch` counted 22 successful repeats instead of 24.
- **Rejected.** Dating those changes at the bound without a wait: for 4 s, a script's next change with an ID from the header would get `condition_failed`, which was a regression of WA13's failed attempt.
  Starting the commit clock at the bound: commit times would lead by 4 s after every restart.
- **Cost.** Such a change takes up to 4 s longer, or 5 s on a lagging clock, after a restart of all sequencers, and its ID can expire meanwhile if the retention is as short. Other writes, and the creation and revocation of one token, do not wait.
- **Test.** `id_from_the_store_time_replaces_no_change_after_a_restart_on_lagging_clocks`, which failed without the fix.

## What remains

The bound fails if the bucket's clock steps back while the store is idle, and no sequencer that knew the earlier time survives, or none becomes active within 30 s.
`test_id_from_store_time_replaces_no_change_after_backward_step_and_restart` in `tests/known_issues` is an expected failure.

No fix exists if the hosts are new too. Take a store that is idle for an hour, and a restart of every process. In one run the bucket's clock has just stepped back by 10 s, and in the other it has always been right and the restart is 10 s earlier.
The successor reads the same objects and clocks in both, so an ID that was taken from the header in the first run equals one that a caller creates 10 s after the restart in the second, which must be applied.
Only a commit for every second of an idle store would tell them apart. A surviving node could report its time, which needs a new message, and the origin that the log records for a surviving host has the drift of the failed attempt. Neither was built.

A node that has not joined the successor still sends the earlier clock. The sequencer cannot tell an ID with that time from a caller's own leading one ([WA13](WA13-delayed-change-without-settings-version.md)).

An independent model test of the fix found another case, which the fix did not cause. A standby is paused while the holder restarts on a clock that leads by 1.8 s, and then takes over. Any inherited time skips the wait, also one from before the predecessor's epoch.
Not tried, for lack of time: keep the epoch with the inherited time, and wait if the log has a later one. `test_id_from_store_time_replaces_no_change_after_takeover_by_standby_that_missed_an_epoch` is an expected failure.

## Release 0.6

The fix of [WA13](WA13-delayed-change-without-settings-version.md) removes the cause, and with it the wait of up to 5 s after a restart of all sequencers.
Both expected failures sent a call without a version, which is now always refused. `delayed_change_replaces_none_after_a_restart_on_lagging_clocks` has such a restart.
