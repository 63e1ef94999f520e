# Q8: tests that became less strict with the fixes of release 0.3

Status: fixed

**Found by** an independent model review of every changed test.

| Test | How it was loosened | Now |
|---|---|---|
| The simulator's check of refused writes | With W4's fix, a refused write with the caller's ID is `outcome_unknown`, so the simulator no longer checked that it is absent from the log | The client's message says that the call was not applied, and the simulator records a refusal. `stalled_indexers_throttle_writes_at_the_tail_bound` requires such refusals |
| `new_write_commits_before_most_of_the_backlog_of_an_outage` | Its one write was sent after the sequencer's start. Sent before, it waited for about a second, at which age it is backlog itself | It sends a write every 10 ms during the start, and all that are younger than the backlog must precede most of it |
| `no_node_gets_another_shard_when_the_sequencer_loses_most_nodes_or_is_replaced` | It never lost a replica of the hot shard | It loses each node in turn. Only the hot shard may get another replica, since its reads need two |

The last row hid a bug. The loss of a hot replica doubled its peer's weight, and the balance then moved three other shards during the 15 s in which the placement waits for a silent node. It now
moves none to a node that has its share.

The simulator's tolerance for early expiry is 2% and up to 1 s, which exceeds the earlier 4 s for a time to live above about 200 s.
