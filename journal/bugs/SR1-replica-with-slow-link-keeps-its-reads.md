# SR1: a replica with a slow inbound link keeps its reads

Status: open

- **Found by** the project's own tests of the feed.
- **Symptom.** A replica whose inbound link is slower than its shards' writes stays in the routes, and its latest gets take up to 10 s or fail. In one run it lost the shard after about 30 s, when it could not load a manifest.
- **Cause.** From reading: `find_fault` compares only the delays of the processors and the disks, and not how far a node is behind its feed.
- **Test.** `test_replica_that_falls_behind_its_feed_loses_its_reads` in `tests/known_issues`, an expected failure.
