# SR1: a replica with a slow inbound link keeps its reads

Status: fixed

- **Found by** the project's own tests of the feed.
- **Symptom.** A replica whose inbound link is slower than its shards' writes stays in the routes, and its latest gets take up to 10 s or fail. In one run it lost the shard after about 30 s, when it could not load a manifest.
- **Cause.** `find_fault` compared only the delays of the processors and the disks, and not how far a node is behind its feed.
- **Fix.** A node reports the age of the oldest commit that it knows of and a serving replica has not applied, from 1 s on. That is a third delay of `slow_node`, so the node keeps its shards, and a lag that most nodes share moves no read.
- **Cost.** The report gains a field, so a store in format 4 is as before. One lagging replica moves the reads of all of its node's shards, for at least 3 s.
- **Rejected.** Reporting the replica as cold would let the placement drop it, and needs no comparison with the other nodes, so load could move shards.
- **Test.** `replica_that_falls_behind_its_feed_loses_its_reads` in the simulator.
  `test_replica_that_falls_behind_its_feed_loses_its_reads_in_format_4` in `tests/known_issues` is an expected failure.

## Release 0.6

Format 4 is no longer written: the first sequencer of this release upgrades such a store to format 5, which has the fix. The expected failure needed that write path, and is deleted with it.
