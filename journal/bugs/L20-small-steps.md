# L20: small steps counted as age, and a move extended lifetimes

Status: fixed

**Found by** independent testing of release 0.2 on the running programs. It had three parts.

| Symptom | Cause | Fix |
|---|---|---|
| A step of the hosts' clocks by 4 s ended a time to live 4 s early | Within 2 s of the bucket's clock, the wall clock was the commit clock | It is only a target, and every forward correction is a logged step |
| In format 1, a takeover counted a step of 25 s as age | Only intervals above 30 s and 1% of the retention are inferred to be steps | Steps are logged as [embedded records](../embedded-records.md). Only an earlier release's are inferred, with a lower threshold and a margin (RC2) |
| A move to a new host extended a time to live by the idle time before it | No clock spans the two hosts, and an idle store committed every 11 hours | A store that has had a timer commits every 15 s, and when its sequencer stops |
| A crash before such a move still added up to 17 s | The time since the last commit is lost with the downtime | While a key is due within 50 minutes, its indexer makes the log commit every second |

A better inference was tried first. It could not see short steps whose sum exceeded its margin: six of 12 s expired history after 70 of 120 s.

**Limits.** The time from the last commit to a crash counts as downtime, as the guarantees state: about 1 s for a key with under 50 minutes to live, and otherwise up to 17 s, or 0.6%. No successor on a new host can
measure it. A crash 10 s after the last commit leaves the same bucket as a crash at once and a wrong step of the wall clocks by 10 s, after which counting it would expire keys early. Committing every second for
every timer was rejected: one key with 90 days to live would cost an idle store 7.8 million segments. Steps that release 0.1 or 0.2 followed in format 1 were never recorded, so they can still only be inferred.

**Cost.** An idle store with timers writes up to 5,760 segments and checkpoints a day, and up to 3,000 more segments before a key expires. Its handoff takes one more commit.

**Tests.** `small_step_of_a_wall_clock_adds_no_age`, `stop_of_the_predecessors_clocks_adds_no_age` and `planned_move_of_an_idle_store_extends_a_time_to_live_only_by_the_downtime` in
`crates/logkv-sequencer/tests/log/clock_takeovers.rs`, `many_small_steps_in_format_1_add_no_age_after_a_takeover` and `step_during_a_rollback_to_release_0_1_adds_no_age` in `earlier_formats.rs`,
and `move_of_an_idle_store_extends_a_time_to_live_by_seconds` in the simulator, and `idle_moves::*` in `crates/logkv-server/tests/isolation`.

Without the records of steps, a takeover adds 30 s of age, and in format 1 history expires after 70 of 120 s. Without the margin it expires after 52 of 60 s. Without the commit at a stop the planned move loses 14 s, and without that of
every second the key of `idle_moves` expires late. The first test passes with unrecorded small steps, and the simulator's without the idle commits. `small_step_that_the_commit_clock_follows_adds_no_age` and
`crash_and_move_of_an_idle_store_extend_a_long_time_to_live_by_seconds` fail then, with ages of 69 s after 66 s, and 146 s after 307 s.

**Later change.** Commit e1bcc0e3 ended the writing of formats 1 to 3, and removed the two tests in `earlier_formats.rs`.
