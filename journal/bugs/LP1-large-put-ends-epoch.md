# LP1: one large put on a slow link ends the epoch

Status: open

- **Symptom.** On a link to the bucket that `tbf` limits, one put of 1 MB gets 504 and the sequencer starts a new epoch: in 2 of 4 runs at 2 Mbit/s with various queues, and in 3 of 3 at 1.2 Mbit/s.
- **Cause.** Not established. Several copies of the upload [seem to share the link](../leads.md).
- **Test.** `test_large_put_on_slow_link_keeps_epoch` in `tests/known_issues`, an expected failure at 1.2 Mbit/s.
