# HG5: an index lag takes the processes far above their memory settings

Status: open

- **Found by** an independent model test of the memory under load.
- **Symptom.** The sequencer has reached 3 to 5 GB with `--memory-size 512MiB`, and a node 3 GB with 256MiB. A load that is faster than the disks has taken a node to 4.4 GB with 512MiB.
- **Cause.** From reading: `read_segments` buffers 128 whole segments for each catch-up, outside any budget, and the catch-ups evict each other's segments. `add_flush` builds the files of the whole tail before its first upload.
- **Test.** `test_catch_ups_keep_sequencer_within_four_times_its_memory_size` and `test_flush_after_index_lag_keeps_node_within_its_memory_bound` in `tests/known_issues`, expected failures.
