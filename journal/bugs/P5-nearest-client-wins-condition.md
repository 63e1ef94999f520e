# P5: the nearest client always won a new key

Status: given up (only for the races under "Remains")

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** The nearest client always won a new key, and a client with 30 ms more latency never won a contended one.
- **Cause.** The sequencer drew a winner only for a key on which a condition had already failed, and only within 25 ms.
- **Fix.** Every write with a condition waits for a random 0 to 25 ms, since the first of a race cannot know of the second. Once a condition has failed on the version, it waits for up to 100 ms.
  The same holds for a tenant's new keys once two of its concurrent writes have raced for one ([R2S4](R2S4-distant-client-never-wins-new-key.md)).
- **Remains.** A client with over 100 ms more latency never wins, and one with over 25 ms more loses a tenant's first race for a new key. No fix removes every bound: a write without a rival must commit after
  some time, and until then the sequencer cannot tell it from one whose rival arrives later. A longer bound only delays every such write.
  `test_client_on_another_continent_wins_some_new_keys` in `tests/known_issues` shows it, as an expected failure.
- **Cost.** By construction, a conditional write takes 12.5 ms longer on average, and one on a contended key waits 50 ms instead of 12.5 ms. Adds and plain writes do not wait.
- **Tests.** `fairness::*` in the log's tests. Without the fix, the later client won 0 of 200 races in each.
- **Since release 0.6** a write waits only after such a failure or race, so the earliest one wins the first race. The wait of 12.5 ms had made every conditional write slower than a put, to make that one race fair.
- **Failed attempt.** The bound first followed the commit time, down to 25 ms. But a loser needs two round trips, to read and to write again.
  In an independent model test, two clients did that for 15 s on `instant`. The one with 10, 20 or 30 ms more for each round trip won 8 to 18, 3 and 0 times, against 43 to 70, 21 to 31 and 7 to 10 in release 0.5. So the bound is 100 ms again.
