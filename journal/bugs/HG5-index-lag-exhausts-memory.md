# HG5: an index lag takes the processes far above their memory settings

Status: fixed

- **Found by** an independent model test of the memory under load.
- **Symptom.** The sequencer has reached 3 to 5 GB with `--memory-size 512MiB`, and a node 3 GB with 256MiB. A load that is faster than the disks has taken a node to 4.4 GB with 512MiB.
- **Cause.** `read_segments` buffered 128 whole segments for each catch-up, outside any budget, and the catch-ups evicted each other's segments, so each downloaded its own copies. A catch-up also held the last second of the log for as long as its backlog took. `add_flush` built the files of the whole tail before its first upload.
- **Fix.** A catch-up holds copies of its slices, up to its share of 256 MiB. The cache admits no segment below one that it has evicted, such a miss downloads only its slice, and all downloads share 128 MiB. A node that reads the log from the bucket uses the same code.
  A flush takes at most 256 MiB of the tail, the rest follows at once, and a node's flushes share 512 MiB. [resources.md](../../docs/resources.md#memory) lists the bounds.
- **Measured.** One run each, of a debug build on a loaded machine. In a lag with a tail of 1,190 MiB the sequencer reached 1,698 MiB with `--memory-size 512MiB`; the same load without the lag took it to 1,841 MiB, which was not traced. A node with 256MiB and a tail of 1,052 MiB reached 2,270 MiB, freed memory included.
- **Cost.** A catch-up copies its slices once. A store with one shard flushes 256 MiB at a time instead of 512, which was not timed. Two flushes of that size whose uploads alone fail delay the node's other flushes.
- **What remained.** A node that held most shards could have nearly all of the store's 2 GiB of tails. With `--memory-size 128MiB` and up to 1,800 MiB written to all shards, the only node reached 2,710 MiB.
- **Without a fault.** In a release build, 256 writers of 1 MiB values took one of three nodes to 2,709 MiB with `--memory-size 512MiB`, whose bound is 2,560 MiB, and to 2,429 and 2,731 MiB with 128MiB. With 48 writers and 512MiB, the peak was 2,276 MiB.
  The 4.4 GB came from the load phase of `workloads/disk/state_on_disk.toml` ([state-lag.md](../state-lag.md)). With 6 of its 10 million keys and caches of 5 GiB, a node now reached 2,481 MiB, and one of release 0.4 2,597 MiB.
  So that run, one each at a load average of 40 to 65, does not reproduce the case, and does not show that it is fixed. Neither peak was traced.
- **Wrong guesses.** The tails include uncommitted segments, so a backlog that ended at the committed txid sent one twice; the simulator found that. Evicting only for a newer segment was not enough: a refused admission freed space for an older segment, and 16 catch-ups downloaded the tail 2.6 times.
- **Tests.** `catch_ups_beyond_the_cache_download_only_their_slices`, `catch_up_of_a_paused_node_reads_a_bounded_size_ahead` and `large_tails_are_flushed_in_parts_within_the_flush_memory`.

## The second fix

| Cause | Fix |
|---|---|
| The bound on the tails was 2 GiB, whatever the nodes' memory | Each node reports what fits below its soft limit once its caches have shrunk, and backpressure uses the smallest report. The number follows the report's other fields, where earlier releases ignore it |
| Freed memory was returned only *above* the bound, and only from 640 MiB on. So any process with enough churn exceeded it | The hard limit is a quarter of a margin below the bound, 128 MiB suffice, and the heap is checked every 20 ms near it |
| The flushes' 512 MiB did not fit beside the tails of a small node | They get a sixth of the setting, from 256 to 512 MiB |
| A sequencer had no limit on freed memory | It has the nodes' |

Peak resident MiB of the largest node, one run each. Those after the fix are of a debug build, at load averages of 50 to 90.

| Run, with values of 1 MiB | Bound | Before | After |
|---|---|---|---|
| One node with 128MiB, in an index lag until writes are refused | 2,176 | 2,710 | 1,955 |
| The same on three nodes, two of which are then killed | 2,176 | | 1,975 |
| Three nodes with 128MiB, 256 writers, no fault | 2,176 | 2,731 | 2,012 |
| The same with 512MiB | 2,560 | 3,509 | 2,357 |
| One node with 3GiB, 128 writers, no fault | 5,120 | 5,115 | 4,973 |
| The independent test's script, with 256MiB (anonymous memory only) | 2,304 | 2,307 | 1,994 |

The first three results precede the checks every 20 ms. Without those, the fourth was 2,504. Without the smaller flushes, the first was 2,139.

- **The sequencer's 1,843 MiB** are probably its segments and freed memory. The largest heap profile of such a run had 935 MiB allocated, while 1,653 were resident: 621 of segments, 124 of queued writes, and 96 of the prefaulted reserve.
  A faster run reached 2,684 MiB, with tails of 2 GiB. With the limit, the highest of five such runs was 2,351.
- **The nodes' 5,380 and 5,410 MiB** with 3GiB, in the runs of [H20](H20-loss-of-both-replicas.md#a-paused-nodes-return), are within the 640 MiB of freed memory that were allowed above the bound. Those runs were not repeated.
  Before the fix, in the fifth run above, a node with 2,572 MiB allocated had 4,805 resident.
- **Rejected.** A bound on the tails of each node's own shards: it breaks when failures move the others' shards there. A fixed lower bound: it would throttle large nodes, which need none.
- **Cost.** One node with under 2 GiB lowers the bound of the whole store, to no less than 1 GiB. With 256MiB, one tenant's writes in an index lag are refused from 750 MiB on instead of 1,200. A store with one shard can then be delayed before its flush at 512 MiB.
  Nodes with 3 GiB or more keep the bound and the flushes. Purges and the throttling of full pipelines start a quarter of a margin earlier. The effect on throughput and latency was not measured.
- **Limits.** A node that joins while the tails exceed its capacity still loads its shards ([HG93](HG93-small-node-joins-in-index-lag.md)). The copies of keys count since [HG92](HG92-long-keys-exceed-memory-bound.md). The tails' index, about 300 bytes for each record, is not part of the capacity. No test reached 1.2 million records: 714,000 of 1 KB took a node with 128MiB to 1,889 MiB.
- **Tests.** `tails_stay_within_the_smallest_capacity_of_the_connected_nodes`, `freed_memory_is_purged_before_the_heap_reaches_the_documented_bound` and `tail_capacity_is_optional_between_releases`. Both former expected failures passed.
