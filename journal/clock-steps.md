# Clock steps

## The problem

Commit times followed the bucket's clock, and the floor the earlier of that and the sequencer's wall clock. That protects against one wrong
clock. But hosts and a self-hosted bucket share a time source, and under `logkv up` they share the clock itself. With all of them 100 days ahead for
8 s, all history expired, commit times stayed 100 days ahead, and status was healthy.

While commit times were ahead they advanced by 1 µs a segment. That suspended retention, as [independent-check.md](independent-check.md) found with a
step of 10 minutes. By the code, request IDs and tokens stopped expiring too.

Two decisions are separate: what a step does to the age of history, and what it does to commit times.

## The age of history

| Option | Result |
|---|---|
| Limit the floor to the monotonic rate, from a cursor in memory | A restart forgets the cursor. A stored one never catches up after a downtime |
| Let that cursor catch up at twice the rate | A wrong step destroys a second of history for each second that it lasts, and 90 days if commit times stay ahead |
| **Log each forward step, and subtract it from the age of the commits before it** | Nothing expires early. Later commits expire on time, so a delay ends by itself within one retention |

These were compared by reasoning; only the last was built. A downtime that no monotonic clock spans is such a step. So is the idle time before a takeover
on a new host, which is why an idle store with history commits 200 empty segments per retention.

A restored backup would report late expiry for 90 days, so the operator needs a way to end it. Shortening the retention already asks for
consent to destroy history, and now forgets the steps. It does not while clocks disagree: after a wrong step, going from 90 to 89 days would destroy everything.

## Commit times

| Option | Result |
|---|---|
| Follow every step, and let commit times decrease afterwards | A time would resolve to two txids, and the time index would lose its order |
| Never follow a step | A resumed virtual machine would stay behind for good |
| Follow after a fixed time, such as 10 minutes | A wrong date that is noticed after an hour is permanent |
| **Follow 1 minute at once, and 20 s more for each second that the step persists** | 10 minutes take 27 s, 8 hours 24 minutes, and 100 days 5 days |

Being behind ends the moment the step is followed. Being ahead takes ten times the step to undo, since the clock may only run slower. So the evidence
required grows with the step. The factors 20 and 10 are judgments, not measurements. `--max-clock-step` skips the wait.

A successor needs a monotonic measurement to tell a step from a downtime. A standby has one from the heartbeats, which now carry the time. A process
on a known host has one from the log, which records boot IDs and their clocks' origins. The first version recorded only the active sequencer's. The simulator then
restarted everything during a step, the former standby won the claim, and commit times jumped; so standbys report theirs too. The host name, which leases use where there is no boot ID, would have made every
reboot look like a step.

## What remains

- After a restart on new or rebooted hosts only, a step cannot be told from a downtime, and commit times follow it. Holding them back would give every
  ordinary restart wrong commit times. History is safe, and status reports the lead once the clocks are corrected.
- Earlier releases write no record in format 1, unlike [this one](embedded-records.md). Their successor infers steps from long intervals in the time index, and from commit times that are ahead, so it misses a step
  below 1% of the retention. The first version read only the checkpoint's 8,192 entries, and a takeover a minute into a step expired history. The floor now also reads the archived
  chunks that span more than 1% of the retention. Their names show that, and at most about 100 do.
- A store that is created under a clock that is 100 days behind takes 5 days to follow the correction, and a read at the true time is `unavailable` until then.
  Its processes cannot tell that from a wrong step of a right clock. Simulator seeds 3257 and 3560 of cb4e803 retried such a watch until their deadline, so the workload now picks another start.

## The sequencer's own wall clock

A wall clock outside the 2 s margin was clamped to it. One that was 10 minutes behind so made commit times 2 to 3 s early, and "one second ago" was refused as
future. Such a clock is now ignored, and a time is refused as future only if it is ahead of every clock that the sequencer knows.

## Release 0.3: one source of age

Six bugs (L2, L3, L5, L6, L7 and L20 in `bugs/`) had one shape: the commit clock advanced by a path that logged no step. It had five sources: the wall clock, the
bucket, the last commit, a logged origin and a heartbeat. Steps were derived afterwards from an origin's movement, above a threshold of 1 s.

The clock is now an origin on the monotonic clock, and two functions move it: `CommitClock::new` and `correct_time`. Both add the whole forward difference to the
record. The wall clock and the bucket's are only targets, and heartbeats carry no time.

A takeover asks two questions that need opposite bounds, which the old code answered with one number. How much age has passed needs a lower bound on the time
since the last commit. Whether the bucket's clock has stepped needs an upper bound, or a pause looks like a step. A standby's origin is now accepted only from a round trip
of at most 1 s, so it serves as both.

| Option for the time between two sequencers | Result, by reasoning |
|---|---|
| Count none | Safe, but every restart of `logkv up` and every handoff of an idle store extends every time to live |
| Count from when a standby received the last header | Exact and needs no origin, but a restart of all sequencers on their hosts counts nothing |
| Count what a logged origin measures | A shared boot ID or an old origin expires keys early |
| **Count it if the bucket's clock agrees within 2 s, and at most since the last segment's modification time** | Early expiry needs two clocks that are wrong alike. A takeover during a step counts nothing |

While the clock runs slow, the logged origin is lowered 400 ms in advance, so it is never later than the clock. That costs a record every 2 s until the clocks agree.
The other hosts' origins are dropped at a takeover that measured nothing, since the clock may have lost an unknown time against them.
