# H21: overload can sustain itself

Status: fixed

The project's own fault and load runs found it ([overload.md](../overload.md), [send-once.md](../send-once.md), [disk-cache.md](../disk-cache.md), [fencing.md](../fencing.md)).
The Python client's part has its own file.

## Retries of HTTP clients

- **Symptom.** A node on one core served scans of 10,000 rows at 60-65% of its capacity, to clients that repeat a request at once after a timeout of 1 s. After a pause of 6 s, it spent
  its core on requests whose clients had left, for over 20 s, and no client received a 429. New requests should precede the backlog. Without retries it recovered within 2 s.
- **Cause.** Requests outside a pipeline are limited by the delay of a timer of 100 ms (`run_admission_controller`), which is a poor sample of their own wait:
  1. The detector counts samples, and a timer that is 1 s late gives one a second. Its 30 intervals then take 30 s.
  2. A read is admitted before it waits for its snapshot, and a scan's rows are counted after it has run. In a build that logged the delay, it alternated between about 1 s and about 0, which suggests that the
     admitted scans run together when their barrier returns.
  3. One punctual sample restarts the detection, or lifts the limit until the next sample.
- **Failed attempt.** Counting the intervals that a late timer skips, and adding the wait in the run queue to its delay, removes only the first cause. The node then detected the overload after 6 s,
  but its limit lasted about 100 ms at a time, and with 8 attempts each, 21% of the scans succeeded instead of 8%, in one run each. It was not kept.
- **Wrong guess.** The node was thought to serve callers that had left. hyper drops those requests when it sees the closed socket. The node instead ran the oldest scans, all at once, and their
  callers left before the response was written. So the missing part was an order, not a refusal.
- **Fix.** A scan, diff or batch get with a task of its own waits for a turn (`read_turns`), which is fair between tenants. A tenant has two pages of 10,000 rows runnable for each thread, and sockets are polled in between.
  Once the oldest waiter is cancelled, the newest go first, for as many turns as were waiting. Callers without a timeout keep their order.
- **Rejected.** Newest first after 1 s never applies if callers leave after 1 s, and would starve some callers of a closed loop. The pipelines' limit would answer 429, which these clients also repeat at once.
- **Result.** A debug build on a loaded machine, with a capacity of about 80 scans/s. In the 8 s after the pause, 6 scans/s succeeded before the fix, and 79 with it, both on a full core. The backlog was gone after 10 s;
  at a load of 65%, that of a pause of 6 s needs 11 s. Through a node that is no replica, the replica's pipeline refuses the excess, and recovery took 8 s.
- **Cost.** One scheduler round for each such read. A flood of unary scans now waits in its tenant's queue, for up to 10 s, and is seldom refused with 429.
- **Tests.** `few_unary_scans_of_a_tenant_run_before_other_tasks` and `newest_scans_run_first_only_if_the_oldest_callers_have_left` in `crates/logkv-server/tests/isolation`.

## The other parts

One run each unless stated, of a debug build with `logkv bench`, on 4 cores that other work shared. No answer was wrong, and none of these runs broke a promise. The first runs had up to 500 nodes or
a whole machine's load, which was not repeated.

| Part | Setup | Result |
|---|---|---|
| A congested link | Each sequencer sends on 100 Mbit/s, which other traffic fills for 20 s; 200 writes/s and 1,000 gets/s | With TCP traffic and a queue of 30 ms, and with UDP traffic and one of 370 ms: no takeover and no failure. The slowest write took 2.0 and 10.9 s |
| A link below the write rate | 12 Mbit/s for 20 s, with 16 Mbit/s of values; two runs | The holder ended its epoch once, because an upload did not finish, as in [D2L1](D2L1-segments-on-slow-link.md). No get failed, and 17-19% of the writes in 45 s did. Writes were served at their full rate within 15 s of the end |
| The feed's repairs | The same two runs | The successor sent 2.3-2.5 bytes per byte received in the 10 s after the end, and 1.2 in the next 10 s |
| The bucket request rate | A proxy answers a node's GETs of the index with 503 for 12 s; 300 gets/s, mostly uncached | The limit fell from 4,000/s to 200/s, and was back within 1 s of the end. The growth above that budget restarts slowly by design (`rate_probe.rs`), and was not measured |
| Every replica overloaded | Three nodes on one core; 1,000 scans/s, and 12,000 more for 14 s | Scans failed for 7.4 s after the end, and latency was normal after 10 s. Only 6% of the excess succeeded. Read balancing was not switched off, so its share in that is unknown |

A standby still replaces a holder whose heartbeats stop for 400 ms without earlier delays, whatever the cause ([sequencer-link.md](../sequencer-link.md)). Clients see that as a delay.

After an outage of 8 s, requests of the Rust client are slower for about 10 s, while the backlog is served beside them ([backlog.md](../backlog.md)). The promise is that "new requests precede the backlog", which holds.
