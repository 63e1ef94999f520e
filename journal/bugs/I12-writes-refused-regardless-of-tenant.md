# I12: writes were refused regardless of tenant

Status: partly fixed

- **Found by** a review of the code and the journal.
- **Symptom.** When the sequencer was the bottleneck, a light tenant's writes were refused like those of the heavy ones ([backpressure.md](../backpressure.md)). An import is not paced through a node that is no replica ([bursts.md](../bursts.md)).
- **Cause.** A node had one limit and one queue for all writes that wait for the sequencer (`logkv-log/src/feed/writes.rs`). The pacer observes only its own replica.
- **Fix.** Once 8 MiB wait for a connection, each write counts against its tenant, which gets three quarters of what the others leave. Batches are sent by fair queuing, since a write that is
  admitted behind 384 MiB would only time out instead. A batch of several tenants loses only the writes that exceed a share, and waits as long as its heaviest tenant.
- **Remains.** The pacing of an import through a node that is no replica.
- **Cost.** A tenant that is alone may have 288 MiB pending on each connection instead of 384.
- **Test.** `full_lane_admits_the_write_of_a_light_tenant_and_sends_it_early` in `logkv-log`.
