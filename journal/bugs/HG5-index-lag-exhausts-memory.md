# HG5: an index lag takes the processes far above their memory settings

Status: fixed for catch-ups and flushes; open for the tails of a node that holds most shards

- **Found by** an independent model test of the memory under load.
- **Symptom.** The sequencer has reached 3 to 5 GB with `--memory-size 512MiB`, and a node 3 GB with 256MiB. A load that is faster than the disks has taken a node to 4.4 GB with 512MiB.
- **Cause.** `read_segments` buffered 128 whole segments for each catch-up, outside any budget, and the catch-ups evicted each other's segments, so each downloaded its own copies. A catch-up also held the last second of the log for as long as its backlog took. `add_flush` built the files of the whole tail before its first upload.
- **Fix.** A catch-up holds copies of its slices, up to its share of 256 MiB. The cache admits no segment below one that it has evicted, such a miss downloads only its slice, and all downloads share 128 MiB. A node that reads the log from the bucket uses the same code.
  A flush takes at most 256 MiB of the tail, the rest follows at once, and a node's flushes share 512 MiB. [resources.md](../../docs/resources.md#memory) lists the bounds.
- **Measured.** One run each, of a debug build on a loaded machine. In a lag with a tail of 1,190 MiB the sequencer reached 1,698 MiB with `--memory-size 512MiB`; the same load without the lag took it to 1,841 MiB, which was not traced. A node with 256MiB and a tail of 1,052 MiB reached 2,270 MiB, freed memory included.
- **Cost.** A catch-up copies its slices once. A store with one shard flushes 256 MiB at a time instead of 512, which was not timed. Two flushes of that size whose uploads alone fail delay the node's other flushes.
- **What remains.** A node that holds most shards can have nearly all of the store's 2 GiB of tails, which only backpressure bounds. With `--memory-size 128MiB` and up to 1,800 MiB written to all shards, the only node reached 2,710 MiB. A lower bound on the tails of a small cluster would end that, but its pressure would pass the point of delays below the 512 MiB at which a single shard flushes, so it needs lower flush thresholds too. That was not built.
- **Without a fault.** In a release build, 256 writers of 1 MiB values took one of three nodes to 2,709 MiB with `--memory-size 512MiB`, whose bound is 2,560 MiB, and to 2,429 and 2,731 MiB with 128MiB. With 48 writers and 512MiB, the peak was 2,276 MiB.
  The 4.4 GB came from the load phase of `workloads/disk/state_on_disk.toml` ([state-lag.md](../state-lag.md)). With 6 of its 10 million keys and caches of 5 GiB, a node now reached 2,481 MiB, and one of release 0.4 2,597 MiB.
  So that run, one each at a load average of 40 to 65, does not reproduce the case, and does not show that it is fixed. Neither peak was traced.
- **Wrong guesses.** The tails include uncommitted segments, so a backlog that ended at the committed txid sent one twice; the simulator found that. Evicting only for a newer segment was not enough: a refused admission freed space for an older segment, and 16 catch-ups downloaded the tail 2.6 times.
- **Tests.** `catch_ups_beyond_the_cache_download_only_their_slices`, `catch_up_of_a_paused_node_reads_a_bounded_size_ahead` and `large_tails_are_flushed_in_parts_within_the_flush_memory`. What remains has the expected failures `test_tails_of_all_shards_keep_node_within_its_memory_bound` and `test_fast_load_keeps_nodes_within_their_memory_bound` in `tests/known_issues`.
