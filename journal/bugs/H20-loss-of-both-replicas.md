# H20: reads fail while a shard that has lost both replicas is loaded again

Status: fixed for the loss of one zone, which leaves each shard a warm replica (`loss_of_the_zone_with_the_active_sequencer_fails_no_get`), and for read rates well below the link's; otherwise given up

- **Found by** the project's own fault and load runs ([node-failure.md](../node-failure.md), [independent-check.md](../independent-check.md)).
- **Symptom.** A partition that cuts off both replicas of a shard leaves a sequencer, most nodes and the bucket connected, so it should fail no request of the Rust client. Gets fail if the new replicas need longer to load the shard than the client retries.
- **Cause.** Only a shard's replicas cache it. A new replica's reads wait for whole files for 10 s, and after that, or if the state exceeds the memory, its queue for the bucket refuses most misses.
  The client's timeout does not depend on the shard's size, and beyond 1,024 requests it retries only for half of it. In one run the new replicas also refused the tenant's reads and writes as overloaded; that was not traced.
- **No complete fix exists.** After the partition, only the bucket has the shard. If the distinct values that clients request within their timeout exceed what the remaining links carry in that time, some get fails
  under any design that has no third copy. A partition of k nodes needs k + 1 warm replicas, so no replica count covers every partition that the promise allows.
- **Test.** `test_partition_of_both_replicas_fails_no_get` in `tests/known_issues`. With `lost_replica_count=1`, no get failed.

## An attempt for lower read rates

That argument does not cover a read rate far below the links, and gets fail there too. One build had two changes. With *ranges*, a cold replica's miss never waits for a whole file, fetches only its own bytes,
and is never refused. With *one prefetch*, a replica downloads one file at a time instead of eight. The table has the failed gets in the test's setup, where 625 gets/s fill one link. Each is one run on a loaded machine.

| Gets/s | Unchanged | Ranges | One prefetch | Both |
|---|---|---|---|---|
| 50 | 3% | | | None |
| 200 | 8% | None | 4% | None |
| 1,000, as in the test | 54%, in an earlier run | | | 76% |

Three earlier runs with both changes failed 36 to 93% of the gets at a load average near 300; two of them reported that no sequencer answered.

It was not kept. It does not pass the test, where it seems to fail more gets. It also removes the wait for whole files, which keeps a cold replica under load from spending its request budget on single values
([node-failure.md](../node-failure.md)); that cost was not measured. So the failures at low rates can probably be fixed, by using ranges only when the prefetch is slow. That was not built.

## Lower read rates with the download queue

A load is now *slow* if the link's measured rate needs over 10 s for the queued files. A miss then waits for no whole file, and the queue takes the oldest of up to 16,384 refused misses, in the smallest piece
that is worth a request, instead of a large piece around the latest of 256. So the retry finds its bytes. A load on a link above 54 MB/s is never slow, and only decides its wait again after the first second.

The table has the failed gets in the test's setup. Each is one run on a loaded machine, with debug builds except in the first column.

| Gets/s | Release 0.5 | Before the change | Oldest first on any link | Kept: only in a slow load |
|---|---|---|---|---|
| 50 | 0 | | | |
| 200 | 0 | 6 | 0 | 0 |
| 400 | 155 | 105 | 0 | 1 |
| 1,000, as in the test | | 7,428 | 6,763 | 8,144 |

At the test's rate it gains nothing. The test is `retried_reads_succeed_long_before_a_slow_load_ends`, whose slowest read took 12.7 s of virtual time before and 3.8 s after. The cost is more and smaller GETs, within the node's request budget.

## Each part at a small scale

One run each, of a debug build with `logkv bench`, on 4 cores that other work shared. No answer was wrong. The runs with five nodes have one tenant with 85 MB and uniform gets.
A shaped link stands for a larger shard: 85 MB at 40 Mbit/s load as slowly as 8 GiB at 4 Gbit/s.

| Fault | Nodes; gets/s | Failed | Slowest get | Promise |
|---|---|---|---|---|
| Both replicas cut off | 5; 8,000 | None | 11.7 s | Holds |
| The same, with links of 40 Mbit/s to the nodes | 5; 3,000 | 79% of the gets and 18% of the writes in 40 s | 15.2 s | **Broken** |
| One replica cut off, with those links | 5; 3,000 | None | 2.6 s | Holds |
| The test: both cut off, 80 MB, 20 Mbit/s | 5; 1,000 | 54% of the gets in 25 s | 15.1 s | **Broken** |
| One replica paused for 10 s, and resumed | 5; 3,000 | None | 0.7 s | Holds |
| Three killed; later three paused for 10 s, and resumed. The peak mix at multiple 0.02 | 9; 11,000 | None | 1.2 s | Holds |

The last run probably left every shard a replica, so it says nothing of a third of the nodes that includes both. The gets of 7 to 10 s after a paused node's return did not recur
in the last two runs. They were seen at multiple 1, where they still occur.

## A paused node's return

`logkv bench` ran `workloads/peak.toml` for 80 s with `--keys 2000000 --value-size 256 -- --memory-size 3GiB --cache-size 3GiB`, and paused one of the three nodes for 10 s at seconds 8, 33 and 58.
Each row is one run of a release build on 32 cores that other work shared, at a load average of 55 to 70. No answer was wrong.

| Multiple | Highest p99.9 of the gets in the seconds around each return | Failed gets |
|---|---|---|
| 0.5 | 2.9, 4.2 and 2.4 s | None |
| 1 | 3.9, 1.1 and 13.8 s | 0.8 million in and after the first pause, and 2.1 million from the third return on, all `throttled`. Half of the gets still failed at the end, 12 s later |

The cause is unknown, and no run without the pauses was made. At multiple 1, the get p99 was up to 2.6 s before the first pause. This part has no expected failure, since it has shown only under a load that saturates 32 cores.
