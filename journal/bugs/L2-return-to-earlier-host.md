# L2: a return to an earlier host moved the commit clock ahead

Status: fixed

**Found by** independent testing of release 0.2 on the running programs. After a move to another host and back, commit times led by an earlier idle time, keys expired, and every write was `request_id_expired`. A boot ID that
two monotonic clocks shared did the same.

**Cause.** The takeover on the new host logged the idle time as a step, and shifted the first host's origin by it, although that host's clock had measured it. The cap by the
bucket's time was skipped when truncation put the claim before the last commit.

**Fix.** A takeover that measured nothing drops the other origins. An origin sets the time only to hold back a large step, or if the last commit is ahead of every time that the
bucket's reading allows. It counts as age only if the bucket agrees. See [clock-steps.md](../clock-steps.md#release-03-one-source-of-age).

**Cost.** A takeover during a clock step counts no age since the last commit. A standby's takeover after a crash sends one more HEAD. The first version sent it at every
restart too, where the predecessor's own clock needs no witness.

**Remains.** A host with the same boot ID whose uptime is lower by more than `--max-clock-step`, and by less than the idle time, looks like a step of the bucket's clock (H19).

**Tests.** `return_to_an_earlier_host_adds_no_idle_time` and `shared_boot_id_with_a_higher_uptime_moves_no_clock` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`.
With the old clock, 33 of the first 100 seeds of the simulator's `--takeovers` fail, most of them through this bug.
