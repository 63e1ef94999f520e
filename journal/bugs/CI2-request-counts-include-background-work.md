# CI2: two tests counted background work

Status: fixed in the tests

- **Found by** a run of `.ci/run` on unchanged main, in a clean clone beside other load.

## `scan_page_reads_a_small_part_of_a_large_prefix`

- **Symptom.** A page of 100 keys seemed to read 12.4 of 33.6 MB.
- **Cause.** The test kills the cluster as soon as the tail is empty, when compactions are still due. The restarted node runs them at once, and the bucket's counters do not tell their reads from a scan's.
  In three runs of release 0.4 without any scan, the node read 6.9 to 11.8 MB under `index/` within 0.6 s of its start, and created 5 to 7 objects there. Afterwards each page read 66 to 152 kB.
  The test passed only if its scans came before or after those reads.
- **Fix.** The node starts while the sequencers are paused, so it indexes no shard, and the scans name the last txid. The limit is still a quarter of `index/`. The count now includes `snapshots/`, which held the image and was not counted.
  The pages read 7 to 426 kB of 32.9 MB.
- **Rejected.** The status does not say whether a compaction is due, and a wait for quiet counters would be another fixed sleep.

## `idle_cluster_makes_no_put`

- **Symptom.** A checkpoint was written more than 5 s after the tail had become empty.
- **Cause.** The test assumed that the flush is the last record. Since usage is recorded, the tenant's size follows in the second pass of the recorder, up to 8.25 s after the write and so 3.25 s after the flush.
  Its checkpoint takes up to 2 s more. In two runs of release 0.4 it came 4.8 and 4.9 s after the flush. A takeover, which load alone can cause, would make PUTs too.
- **Fix.** The test, now `idle_cluster_makes_no_put_except_the_write_checks_of_standbys`, runs in the simulator, with the default settings. It waits for the flush and for the size, allows 2.5 s for the checkpoint, and then forbids any PUT for 100 s instead of 6.
- **A surprise.** It first failed with a segment every 2 s. The simulator's monotonic clocks drift by percents, and each correction of 1 ms or more is logged. The test uses exact clocks, as processes on one machine have.

## Ports of stopped processes

`client_without_a_configured_endpoint_reports_why_it_avoids_the_other_nodes` once failed with `unauthenticated`. Its client retries the freed port of a killed node for 15 s. Every test cluster has the same admin token,
and a node of another store answers with that code. This cause is from reading. The ports of the API tests' processes now stay bound until the test exits, and those of a stopped `logkv up` are bound again.
