# LP1: one large put on a slow link ends the epoch

Status: open

- **Symptom.** On a link to the bucket that `tbf` limits, one put of 1 MB gets 504 and the sequencer starts a new epoch: in 2 of 4 runs at 2 Mbit/s with various queues, and in 3 of 3 at 1.2 Mbit/s.
- **Cause.** Four copies of the upload shared the link ([upload-progress.md](../upload-progress.md#one-large-put-on-a-slow-link)).
- **Fixed in part** at 2 and 3 Mbit/s, with the test `lone_large_put_commits_at_its_first_attempt_on_a_slow_link`.
- **What remains.** At 1.2 Mbit/s one copy needs over 7 s, and the hedges after 5 s take it past the commit timeout. A body in the send buffer looks like a hang, and a later hedge would let one hanging PUT end the epoch.
- **At 2 Mbit/s.** Two puts of 1 MB just after the link had fallen to that rate both timed out, and the epoch ended, in 7 of 7 runs with `tbf` or `htb`, with or without large puts before. Release 0.4 did the same in 2 of 2.
  On a link that had been slow for 15 s, a put failed in 3 of 4 runs, and the epoch ended in 2. In one more run, a single put succeeded. The load average was 80 to 180.
- **Failed attempt.** The attempt's timeout and the commit timeout each got the time of a send buffer of 1 MiB at the proven rate, and a hedge was not doubled while the first body might be in transit.
  The epoch still ended in 1 of 3 runs on a link that had been slow for 15 s, against 2 of 3 before, and in both runs where it had just become slow. It also delayed the failover from a hanging upload by up to 8 s, so it was dropped.
  The sockets' queues showed why. Fast uploads of the last 10 s justified two hedges within 2 s. The first connection then nearly stopped, and three to five copies shared the link, each too slowly to show a chunk of 128 KiB in a period.
  Fewer copies would let a stall of the bucket for 3 s end the epoch. What tells the two apart is the socket's acknowledged bytes, which takes an HTTP client with access to its sockets.
- **Tests.** `test_large_put_on_slow_link_keeps_epoch`, at 1.2 Mbit/s, and `test_large_puts_succeed_after_link_falls_to_2_mbit_per_s` are expected failures in `tests/known_issues`.
