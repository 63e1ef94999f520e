# P5: the nearest client always won a new key

Status: partly fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** The nearest client always won a new key, and a client with 30 ms more latency never won a contended one.
- **Cause.** The sequencer drew a winner only for a key on which a condition had already failed, and only within 25 ms.
- **Fix.** Every write with a condition waits for a random 0 to 25 ms, since the first of a race cannot know of the second. Once a condition has failed on the version, it waits for up to 100 ms.
- **Remains.** The draw covers only the writes that arrive within that time of the first, so a client with 30 ms more latency still wins no new key. No bound includes every later write, and
  100 ms would add 50 ms to the average conditional write. `test_client_in_another_region_wins_some_new_keys` in `tests/known_issues` shows it, as an expected failure.
- **Cost.** By construction, a conditional write takes 12.5 ms longer on average, and one on a contended key waits 50 ms instead of 12.5 ms. Adds and plain writes do not wait.
- **Tests.** `fairness::*` in the log's tests. Without the fix, the later client won 0 of 200 races in each.
