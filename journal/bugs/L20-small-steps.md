# L20: small steps counted as age, and a move extended lifetimes

Status: partly fixed

**Found by** independent testing of release 0.2 on the running programs. It had three parts.

| Symptom | Cause | Fix |
|---|---|---|
| A step of the hosts' clocks by 4 s ended a time to live 4 s early | Within 2 s of the bucket's clock, the wall clock was the commit clock | It is only a target, and every forward correction is a logged step |
| In format 1, a takeover counted a step of 25 s as age | Only intervals above 30 s and 1% of the retention are inferred to be steps | The threshold is lower, and the inference adds a margin of up to one threshold (RC2) |
| A move to a new host extended a time to live by the idle time before it | No clock spans the two hosts, and an idle store committed every 11 hours | A store that has had a timer commits every 15 s |

**Remains.** Format 1 has nowhere to record a step, so short steps whose sum exceeds the threshold still count as age after a takeover. Marking them in the commit times' low bits or
by a new epoch was rejected: release 0.1 writes arbitrary low bits, and finding each epoch's start needs every archived chunk. A move still extends a lifetime by up to 17 s and the downtime;
counting that on wall clocks alone could expire keys early.

**Cost.** In format 1, history expires up to one threshold late after a takeover. An idle store with timers writes up to 5,760 segments and checkpoints a day.

**Tests.** `small_step_of_a_wall_clock_adds_no_age`, `takeover_in_format_1_counts_no_small_step_as_age` and `stop_of_the_predecessors_clocks_adds_no_age` in
`crates/logkv-log/tests/log/clock_takeovers.rs`, and `move_of_an_idle_store_extends_a_time_to_live_by_seconds` in the simulator.

`test_small_steps_in_format_1_add_no_age` in `tests/known_issues` shows what is still open, as an expected failure.
