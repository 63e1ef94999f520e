# I12: writes are refused regardless of tenant

Status: open

- **Found by** a review of the code and the journal.
- **Symptom.** When the sequencer is the bottleneck, a light tenant's writes are refused like those of the heavy ones ([backpressure.md](../backpressure.md)). An import is not paced through a node that is no replica ([bursts.md](../bursts.md)).
- **Cause.** A node has one limit for all writes that wait for the sequencer (`logkv-log/src/feed/writes.rs`). The pacer observes only its own replica.
- **Test.** `test_light_tenant_writes_while_others_fill_queue_to_sequencer` in `tests/known_issues/test_fairness.py`, an expected failure. It shows the refused writes.
