# LP1: one large put on a slow link ends the epoch

Status: open

- **Symptom.** On a link to the bucket that `tbf` limits, one put of 1 MB gets 504 and the sequencer starts a new epoch: in 2 of 4 runs at 2 Mbit/s with various queues, and in 3 of 3 at 1.2 Mbit/s.
- **Cause.** Four copies of the upload shared the link ([upload-progress.md](../upload-progress.md#one-large-put-on-a-slow-link)).
- **Fixed** at 2 and 3 Mbit/s, with the test `lone_large_put_commits_at_its_first_attempt_on_a_slow_link`.
- **What remains.** At 1.2 Mbit/s one copy needs over 7 s, and the hedges after 5 s take it past the commit timeout. A body in the send buffer looks like a hang, and a later hedge would let one hanging PUT end the epoch.
- **Test.** `test_large_put_on_slow_link_keeps_epoch` in `tests/known_issues`, an expected failure at 1.2 Mbit/s.
