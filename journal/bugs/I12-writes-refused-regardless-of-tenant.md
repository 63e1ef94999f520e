# I12: writes were refused regardless of tenant

Status: fixed

- **Found by** a review of the code and the journal.
- **Symptom.** When the sequencer was the bottleneck, a light tenant's writes were refused like those of the heavy ones ([backpressure.md](../backpressure.md)). An import is not paced through a node that is no replica ([bursts.md](../bursts.md)).
- **Cause.** A node had one limit and one queue for all writes that wait for the sequencer (`logkv-feed/src/writes.rs`). The pacer observes only its own replica.
- **Fix.** Once 8 MiB wait for a connection, each write counts against its tenant, which gets three quarters of what the others leave. Batches are sent by fair queuing, since a write that is
  admitted behind 384 MiB would only time out instead. A batch of several tenants loses only the writes that exceed a share, and waits as long as its heaviest tenant.
  The order of the writes that the sequencer has accepted is [R2K4](R2K4-light-tenant-waits-in-sequencer.md).
- **Cost.** A tenant that is alone may have 288 MiB pending on each connection instead of 384.
- **Test.** `full_lane_admits_the_write_of_a_light_tenant_and_sends_it_early` in `logkv-log`.

## An import through a node that is no replica

The sequencer now [paces these writes](../write-rates.md), and both tests remain.

- **Symptom.** With a replica on a quarter of a core and a raised `--max-tail-records`, another tenant's get took 5.6 to 10 s or failed. With the import at the replica, it took at most 1.0 to 2.9 s.
- **Fix.** The node runs the same pacer for such a shard (`replica/remote_pacer.rs`). For each 64 KiB of writes, and at most every 50 ms, it asks a replica for its time per byte. Only while that replica is busy
  with writes do the heaviest writers wait, for their rate and until the replica has applied the committed txid.
- **Failed attempt.** A timeout of 3 s on that wait ended the pacing just when the replica lagged most, and a get still failed in one of two runs. The wait now lasts while the replica confirms that it is busy.
  Pacing only while the replica counted readers then failed all four runs: it counts them once a second, and the sequencer accepts up to 10 s of its work in that time.
- **Rejected.** Estimating the rate from the probes' delay would slow writes on a distant node or beside a paused replica. Forwarding the writes would make them depend on a replica.
- **Result.** In four runs of a debug build on a loaded machine, the slowest get took 1.1 to 3.4 s. With the import at the replica it took 3.1 s.
- **Cost.** Such an import gets half of the replica's thread, also if the shard has no readers. If the replica dies meanwhile, its writes wait for up to 3.5 s. As at the replica, the first burst is not paced.
- **Tests.** `heavy_writer_waits_for_a_busy_replica_and_a_light_one_does_not` and `paced_writes_commit_although_no_replica_answers` in `crates/logkv-server/tests/isolation`.
