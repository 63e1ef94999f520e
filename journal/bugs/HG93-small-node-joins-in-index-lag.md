# HG93: a small node that joins in an index lag can exceed its bound on memory

Status: open

- **Found by** an independent model review of the fix of [HG5](HG5-index-lag-exhausts-memory.md), and then shown on the running programs.
- **Trigger.** The tails exceed the capacity of a node that is not connected yet, and it then gets most shards.
- **Symptom.** A node with 3GiB had tails of 1,998 MiB and was replaced by one with 128MiB, which exceeded its bound of 2,176 MiB. The test ends at that point, so the peak is unknown.
- **Cause.** A node's capacity only limits later writes. Placement ignores it, and a replica holds its whole tail in memory.
- **Not attempted.** A node that refused such shards would leave them without reads, and without the indexer that ends the lag. A fix needs a replica that loads and flushes its tail in parts.
- **Test.** The expected failure `test_small_node_that_joins_in_an_index_lag_stays_within_its_memory_bound` in `tests/known_issues/test_index_lag.py`. It measures the node's peak resident memory.
