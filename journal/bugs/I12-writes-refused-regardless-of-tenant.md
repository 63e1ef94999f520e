# I12: writes were refused regardless of tenant

Status: partly fixed

- **Found by** a review of the code and the journal.
- **Symptom.** When the sequencer was the bottleneck, a light tenant's writes were refused like those of the heavy ones ([backpressure.md](../backpressure.md)). An import is not paced through a node that is no replica ([bursts.md](../bursts.md)).
- **Cause.** A node had one limit and one queue for all writes that wait for the sequencer (`logkv-log/src/feed/writes.rs`). The pacer observes only its own replica.
- **Fix.** Once 8 MiB wait for a connection, each write counts against its tenant, which gets three quarters of what the others leave. Batches are sent by fair queuing, since a write that is
  admitted behind 384 MiB would only time out instead. A batch of several tenants loses only the writes that exceed a share, and waits as long as its heaviest tenant.
- **Remains.** The pacing of an import through a node that is no replica, and the order of the writes that the sequencer has accepted ([R2K4](R2K4-light-tenant-waits-in-sequencer.md)).
  `test_import_through_non_replica_does_not_stall_reads_of_its_shard` in `tests/known_issues` shows the first, as an expected failure. Its replica has about a quarter of a core.
  On a loaded machine, another tenant's get took 5.6 to 10 s in three runs, and at most 1.0 to 2.9 s when the import went to the replica.
  The test raises `--max-tail-records`, since backpressure otherwise bounds the lag: with the default, the slowest get took 2.6 and 6.8 s.
- **Cost.** A tenant that is alone may have 288 MiB pending on each connection instead of 384.
- **Test.** `full_lane_admits_the_write_of_a_light_tenant_and_sends_it_early` in `logkv-log`.
