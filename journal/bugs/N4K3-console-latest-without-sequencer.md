# N4K3: the console showed an old value as "Latest" while its node had no sequencer

Status: fixed

- **Symptom.** The label stayed for 19 s, while other nodes acknowledged writes.
- **Cause.** It followed the watch's connection. A node sends heartbeats without a sequencer.
- **Fix.** Each second, a live page replays its prefix from the last confirmed txid through the latest. "Latest" needs such a read, or a load, that started in the last 3 s and found no change.
  This replaces the timer of overdue refreshes, and the case of a watch that is behind the snapshot.
- **Rejected.** Comparing a latest get's txid with the watch's progress adds a heartbeat's interval to the age, which leaves no slack within 3 s.
- **Cost.** One empty replay a second, from each of at most four tabs.
- **Tests.** The first two of `tests/python/test_console_freshness.py`.
