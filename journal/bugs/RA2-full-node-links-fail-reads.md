# RA2: reads fail while the writes exceed the links of all nodes

Status: open

- **Trigger.** Four nodes have four shards with two replicas. For 35 s, each node's inbound link carries about 70% of what its replicas need. Clients' requests and packets below 512 bytes are not limited.
- **Symptom.** Slowing the writes by a third would suffice. Instead most shards lose every current replica, and up to all gets fail. They succeed again within 12 s of the links' return. No answer was wrong.

| Links, log | Build | Failed gets of 30,000 | Throttled writes |
|---|---|---|---|
| 10 Mbit/s, 3.5 MB/s | Release 0.5 | 2,024 and 2,799 | 0 |
| | 6c6f1157 | 10 and 7,796 | 0 and 33,879 |
| | Two later builds, up to d83db350 | 2,102 to 12,358 in seven runs | 2,697 to 24,448 |
| | With the attempt below | 3,877 and 9,376 | 37,723 and 63,124 |
| 100 Mbit/s, 32 MB/s | Release 0.5 | 6,846 | 0 |
| | With the change of d83db350 | 249 | 6,209 |
| | With the attempt below | 4,114 | 20,902 |

The load average was 80 to 165, and the runs vary widely. So the new catch-up is worse than the earlier one on the very slow links, and perhaps better on the others.

- **Failed attempt.** A shard loses its rate while all of its replicas apply under 64 KiB/s, and `logkv_shards_with_write_rate` fell from 3 to 0 for 10 s in one run. The attempt gave such a shard the lowest rate instead.
  The log then stayed at 30%, and 80% of the gets still failed in one run. So the lifted rate is not the cause, and the attempt was dropped.
- **Probable cause, not traced.** In that run the nodes downloaded 1.6 segments for each new one, and fetched slices were about a sixth of the links' capacity. Each of four segment servers needs a quarter of the whole log on a link
  that is already full. Late attempts repeat downloads, and a reset discards what has arrived. The window of 16 MiB takes 13 s at 10 Mbit/s, against 4 s until a reset.
- **Possible fixes.** A window that follows the measured rate, and ranged reads where a node needs a small part of each segment.
- **Tests.** `test_writes_above_the_capacity_of_the_nodes_links_fail_no_get` is an expected failure in `tests/known_issues`.
