# The duration of CI

`.ci/run` took 29 to 37 minutes on 32 cores, with nearly every step after the previous one. The limit is 12.

Apart from the clean build, every figure here is from a machine that other work shared, at load averages of 50 to 400 on 32 cores. Each is from one run.

## Where the time went

| Part | CPU time | Sum of the tests' durations |
|---|---|---|
| A clean test build | 48 min, in 2 min 33 s | |
| The 100 simulator tests | 13 min | 38 min |
| The 198 tests that run the binary | 4 min, without servers that outlive their supervisor | 45 min |
| The other 849 Rust tests | 5 min | 19 min |
| The 281 Python tests | 6 min | |

The tests of processes mostly wait. The longest take 60 to 110 s, and most of those wait for a request ID, a retention or a deletion pass. Shortening them would take options that only tests use,
and they end before the other tests if they start first.

The build's critical path is jemalloc and aws-lc, then `logkv-storage`, `-log`, `-index`, `-compute` and `-server` in turn, then six large executables, which take the last third.
The workspace's own crates take 35 of the 48 CPU minutes. The profiles are unchanged: the build fits, and less optimization would slow the simulator.

## The changes

| Change | Its own gain |
|---|---|
| nextest schedules the tests of all executables together, the longest first | 102 minutes of tests took 5 min 6 s on 24 threads, before any priority. `cargo test` waited for each executable's longest test: 116, 102, 91 and 72 s for the four slowest |
| pytest-xdist | 3 min 34 s on 8 workers. A serial run was not timed; the estimate was 6 min on a quiet machine |
| The suites run concurrently | Steps that add up to 21 min took 4 min |
| The lints and the installations run beside the build, each Clippy in its own target directory | 5 min 6 s of steps ended within the build's 4 min 53 s |
| No old release is built; fixtures test their formats | An estimated 6 min. Release 0.3's Python client needs no build, and its 69 tests take 19 s. [CI6](bugs/CI6-no-test-of-the-previous-release.md) has since added a build of 0.4 |
| The known issues are only collected | Up to 5 min. No outcome of theirs could fail CI, and their setups depend on timing. In `scripts/test-known-issues`, a broken setup now fails |

A whole run with compiled dependencies, 14 build jobs and the concurrency of 26 cores took 9 min 29 s and 80 CPU minutes, at a load average of about 200.
A fresh clone of 87c528f took 7 min 23 s on 32 cores, beside other tests. An earlier one, at a load average of 500, took 14 min 50 s and failed 23 tests, apparently from timeouts.
With fewer than 16 cores the steps run one after another. From the CPU times, two cores need about 70 minutes; that was not run.

Known issues could have run with a broken setup as their only failure. But many setups must win a race, so that check would be flaky.

## What concurrency and load exposed

| Test | Cause | Outcome |
|---|---|---|
| `flood_of_gets_is_throttled_to_the_capacity_and_the_delay_stays_bounded` | A product bug. Between refusals, an overloaded lane counted one read in eight as eight, which raised a light tenant above the limit. A slower start had shifted the flood by some milliseconds | Every read counts during overload. 12 of 25 start times failed before, and none after. The test now runs five |
| `sequencers_list_across_no_delete_marker`, once in five runs | From the logs and the two markers, a standby listed the name of a checkpoint that had just been replaced. That was not reproduced | It sends a HEAD instead |
| The same test again, with eight markers | Probably a repeated listing of the start's probe, after the probe had deleted its four objects. That would explain the first failure too | The stand-in counts by directory, and the test omits the probes |
| `sequencer_and_node_that_are_paused_past_the_retention_stay_fenced`, once | The resumed sequencer answered the wait for a standby, 200 ms before it stood by | The test waits for the successor's status |
| `process_without_a_valid_cluster_secret_does_not_start` | A cluster without nodes is ready before its store exists | The test waits for the store |
| `test_deploy.py`, from reading | It released its ports before its servers bound them | They stay bound |
| `client_hides_a_kill_a_sigterm_and_a_requested_handoff`, once | The bucket answered no probe for 2 s, so the successor rightly gave up its epoch | Unchanged. The simulator now runs at the lowest priority, and the build's output is synced before the tests start |

**A wrong guess** was that Tokio's unseeded generator made the first test flaky. It failed 200 of 200 runs alike, and the other 712 short tests passed about 37,000 runs.

**Two failed fixes** of the second test made one or two more requests in a standby's start. Every later request then draws another latency, and each fix failed three seeded tests of `--test log`.
The third makes as many requests as before. So these tests held for their seeds, and not for every seed, until [CI4](bugs/CI4-tests-depend-on-their-seeds.md):

| Test | With other latencies |
|---|---|
| `restart_of_everything_reads_only_the_recent_headers` | 2.06 and 2.29 s against its limit of 2 s. It now takes 1.82 or 1.90 s |
| `writes_resume_within_two_seconds_of_a_failure` | A median of 1,258 ms after a pause, against 1,200 |
| `shared_boot_id_with_a_higher_uptime_moves_no_clock` | An age 1 ms below its range |
| `late_checkpoint_does_not_hide_that_of_the_last_deletion` | Three deleted objects instead of two |
| `claimant_that_seals_expired_slots_stops_no_node_of_the_older_epoch` | A write of its workload ended with `request_id_expired` |
