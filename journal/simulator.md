# The simulator

## Problem

The guarantees depend on interleavings that real processes reach rarely and never twice: an upload that
lands after its sender died, a clock that stands still for one lease, a pause longer than retention. The
production code already takes its clocks, tasks and sockets from `Environment`, so it can run on virtual
time.

## Design

**An executor of our own.** The alternatives were not built; these are the reasons for passing them over.
Tokio's paused clock is one clock for all tasks, and it cannot stop polling one process. `turmoil` and
`madsim` replace the sockets or all of Tokio, which `Environment` makes unnecessary. The executor is about
250 lines. It polls a random ready task, charges 1 µs, and skips to the next timer when none is ready.

**Faults have a duration that is known at their start.** A partition then only postpones arrival times,
and a pause only postpones polls. Neither needs a queue of held packets or a healing step.

**A bucket request is a task outside its sender.** Requests that outlive a cancellation or a kill then
need no special case.

**The reference is the bucket, not a replay through the API.** With a retention of 5 s, a final replay
cannot reach txid 0. The simulated bucket keeps every object that it ever held, and the check follows the
segments' links back from the newest epoch. This also makes the reference independent of the index and
the feed. It shares the segment decoder with them.

**Refusals are checked too.** A store that refuses everything breaks no rule of the history checker. So
each `history_expired` must be below a floor that the bucket had stored by then, `future_txid` must be
above every txid seen before the request, and `data_corrupt` is never justified.

**Each seed draws its own settings and enables only some faults**, and a third of the faults on one server
wait for a protocol step, such as a claim, and hit the process that takes it.

## Determinism

| Source | Evidence | Fix |
|---|---|---|
| Tokio's `watch` wakes receivers in an order from its thread-local generator | Its source, before the first run | `Builder::rng_seed`, which needs `--cfg tokio_unstable`. Sorting the executor's queue would not do, since `FuturesUnordered` keeps the order inside a task. The seed also covers unbiased `select!`. |
| `quick_cache` has a random hasher, and its shard count depends on the machine | About 1 seed in 10 differed between two runs | A fixed hasher and shard count |

`h2` still reads the real clock to forget reset streams. No run has differed because of it so far.

## Bugs found

| Bug | Symptom | Fix | Regression test |
|---|---|---|---|
| A connection that a node had abandoned was served after its live one, replaced it, and then removed the node. The process-level tests found it too. | In about 5% of seeds a node stayed connected but never got a view again | A replaced connection is closed | `requested_handoff_and_sigterm_fail_no_request` |
| A lagging node found the layers of its old manifest deleted | `data_corrupt`, which clients do not retry, from an intact bucket | It is reported only after a barrier shows the manifest to be current | `indexer_that_stops_around_its_commit_loses_no_layer` |
| The same, when the manifest changed during a read's last attempt | The same | That attempt gives `unavailable` | `slow_read_is_exact_or_refused_when_its_layers_are_deleted` |
| A client read the store's time only when it opened a pipeline | After drift or one delayed header, every request ID was refused for good. At 50 ppm, the 5 s limit takes 28 hours. | Every response batch has the time | `client_whose_clock_drifts_keeps_writing` |
| Reads that used a node's whole bucket budget left compaction nothing | Deltas piled up, which made reads dearer and stopped all writes, still 60 s after the fault | A lower priority yields at most 10 tokens per request | `slow_read_is_exact_or_refused_when_its_layers_are_deleted` |
| An idle half of a split dated its empty delta by a wall clock that had jumped | It got no snapshot, so no segment was deleted | A time far in the future is due too | `idle_shard_that_splits_during_wall_clock_jump_gets_snapshot` |
| Three reference cycles outlived a dropped sequencer or node | Memory, and 20,000 file descriptors within about 200 seeds | Drop guards and a weak reference | None; a long run shows it |

None of them lost a write or returned a wrong value. Regression tests are scenarios, not seeds: a seed that
failed once passed after the next unrelated commit, because any change moves the schedule.

## 10,000 seeds

Seeds 2000 to 11999 ran on these commits, in a release build that unwinds on panic. 1,000 seeds take about a minute on 16 cores.

| Commit | Failed seeds | Causes |
|---|---|---|
| 95adfb6 | 6 | The first three rows below |
| 0717281 | 1 | The last row |
| 2a62603 | 0 | |
| 2d313d8 | 2 | 2325 and 8579. After a restart with 4 KiB of disk cache, a read did not finish within the client's 2 s. A merge now moves its cursors concurrently ([cold-scans.md](cold-scans.md)) |
| a64d32c | 0 of 7,600 | Seeds 2000 to 9599; the run was stopped there |
| 7003d9a | 1 | 2229: the wrong scan below |
| 09e1b37 | 0 | |
| cb4e803 | 3 of 3,000 | Seeds 2000 to 4999. Each missed a deadline, and none had a wrong answer. In 4129, a snapshot with a cache of 4 KiB was still being written. In 3257 and 3560, the store was created under a bucket clock that was 100 days behind, so a watch from a wall-clock time stayed `unavailable` |

| Bug | Seeds | Fix |
|---|---|---|
| **Two stale reads.** A sequencer that had seen no other host trusted a clock that it shared with a node | 2293 | One host is now configuration ([read-leases.md](read-leases.md)) |
| A txid was refused as `future_txid` after a node without a sequencer had served it from a durable segment. The cause is inferred from the schedules | 4573, 5772, 8029, 9356 | A refusal first waits for the uploads in flight |
| History expired 5 s early. A pause during a reading of the bucket's clock held commit times back | 6611 | The clock keeps the reading's uncertainty, and commit times may use all of it |
| A replay after such a durable txid was refused as `invalid_argument` | 7148 | It is `unavailable` until the txid is committed |

**A wrong scan (seed 2229).** A node without a sequencer opened a replica from the bucket, at watermark 285. A paused, deposed sequencer then resumed, accepted its
subscription, and sent its own state, with watermark 169. The replica switched to that manifest for 1.4 s, although its tail began at 285, so every read above 169 could miss
the writes in between. The one that showed was 5 s later: a scan had recorded a dead range meanwhile, over a key that was put at 257. The first guess was therefore the dead
ranges, and the second the lazily indexed tail. A replica now ignores a state with a lower watermark, with a regression test in `logkv-index`. Its first two forms passed without the
fix, probably because a later state or the old manifest's deletion hid the effect. The fault was older than the changes of that day; they only moved the schedule.

The second and third rows have regression tests in `logkv-log`. The first and the last have none beyond the seeds.

## Bugs that it had missed

The seeds of release 0.2 found none of these. With each fix removed, they now do.

| Bug | What the simulator lacked | Without the fix |
|---|---|---|
| [L1](bugs/L1-repeated-settings-call.md) | Changes of a setting to distinct values, and a check of their order in the log | Seeds 9 and 40 fail first |
| [L2](bugs/L2-return-to-earlier-host.md) | Hosts that sequencers leave and return to | With the old clock, 33 of the first 100 seeds of `--takeovers` fail |
| [L6](bugs/L6-paused-standby-backdates-commits.md) | Pauses beyond the largest step, and a check of commit times against true time | With the old clock, seeds 42, 64, 67 and 79 of those show it |

The numbers are from the commits of those fixes, since any change moves the schedules.

## Wrong guesses, and changes to the simulator itself

- One seed showed `condition_ignored`. It was the history checker, which must guess which of several equal
  deletes with unknown outcomes was applied. The simulator now settles each unknown outcome by its request
  ID, which is stricter.
- A time just before the floor's segment can resolve to the floor's txid, since segments may hold no
  transaction. The check first called its refusal wrong. It now compares commit times.
- Two seeds missed the deadline for deleting segments without any bug. They combined a bucket of 100 ms with
  32-byte blocks, one block per file and almost no cache, so one image took 30 s or more. The deadline
  stayed, and the slow bucket no longer gets those sizes. They do show that a compaction reads key files
  without read-ahead.

## Cost

The aim was 0.3 s per seed. A seed of about 50 simulated seconds took 0.75 to 0.9 s of CPU in the dev
profile, on a busy shared machine. The profile is flat: no function of
the executor takes more than 2%.
