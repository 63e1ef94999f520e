# Q8: tests that became less strict with the fixes of release 0.3

Status: fixed

**Found by** an independent model review of every changed test.

| Test | How it was loosened | Now |
|---|---|---|
| The simulator's check of refused writes | With W4's fix, a refused write with the caller's ID is `outcome_unknown`, so the simulator no longer checked that it is absent from the log | The client's message says that the call was not applied, and the simulator records a refusal. `stalled_indexers_throttle_writes_at_the_tail_bound` requires such refusals |
| `new_write_commits_before_most_of_the_backlog_of_an_outage` | Its one write was sent after the sequencer's start. Sent before, it waited for about a second, at which age it is backlog itself | It sends a write every 10 ms during the start, and all that are younger than the backlog must precede most of it |
| `no_node_gets_another_shard_when_the_sequencer_loses_most_nodes_or_is_replaced` | It never lost a replica of the hot shard | It loses each node in turn. Only the hot shard may get another replica, since its reads need two. In that one case, the layout after the partition is not compared |

The last row hid a bug. The loss of a hot replica doubled its peer's weight, and the balance then moved three other shards during the 15 s in which the placement waits for a silent node. It now
moves none to a node that has its share.

The simulator's tolerance for early expiry is 2% and up to 1 s, which exceeds the earlier 4 s for a time to live above about 200 s.

## Three tests that depended on their seed

They failed when [L17](L17-clone-passes-for-original.md) changed the schedule, and also without that change on other seeds. Their assertions and limits are unchanged.

| Test | Failed with, of 24 seeds | Why | Now |
|---|---|---|---|
| `busy_cluster_keeps_the_shards_of_silent_nodes_for_them_until_a_timeout` | 8 | The silent node might hold the hot shard, whose replicas are rightly replaced at once | It silences a node without that shard |
| `restarted_sequencer_prefetches_the_tail_only_for_nodes_without_shards` | 12 | 300 writes made fewer than 200 segments in some runs, and another number in each of the two that it compares | It writes 600, and requires another read for nine in ten of each run's segments |
| `damaged_time_chunk_is_an_error_until_it_is_restored` | 1 | The sequencer might have cached the first chunk, which might also hold no write | A new sequencer also resolves a time within the damaged chunk |

## A test that waited for the deletion of seals

`sequencer_and_node_that_are_paused_past_the_retention_stay_fenced` failed once on an overloaded machine. The successor's lease probes timed out, so its epoch had seals when the test listed it, and
the test then waited for their deletion. Every segment had been deleted. It now lists only segments.
