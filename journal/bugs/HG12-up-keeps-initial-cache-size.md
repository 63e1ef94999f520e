# HG12: `logkv up` kept the cache size that it computed on a full disk

Status: fixed

- **Found by** reading the [fix](HG12-faulty-cache-disks.md) for a node that starts on a full disk.
- **Symptom.** `logkv up` started one node on a full file system of 512 MiB, which was then emptied. A minute after writes of 64 MiB, the node had cached 13 MiB. After a start on the empty file system, it cached over 48 MiB within seconds.
- **Cause.** `add_compute_nodes` divides the default capacity, at least 16 MiB, among the nodes once, and passes it as `--cache-size`. A node measured its free space again only without that option.
- **Fix.** `logkv up` also passes each node its share, as the hidden `--cache-growth-share`. Every 10 s the node raises its capacity to that share of half the free space.
- **Rejected.** Counting the cached bytes too, as a single node does. Each of 500 nodes would have to list every other's directory. With only its own, the capacities of a large cluster, whose shares add up to more than 1, would grow with their contents.
- **Cost.** One more thread in each node. What the caches held when the space was freed counts only from the next start on.
- **Tests.** `nodes_raise_their_share_of_the_cache_size_only_if_it_is_the_default` and `share_of_a_node_follows_the_free_space_and_not_its_own_contents`. The first failed in a later build that did not pass the share. Both passed in one whose node started no monitor,
  so `node_with_a_growth_share_caches_more_than_its_initial_size` in `tests/cluster/nodes.rs` was added, which failed there.
  The former expected failure, which needs root for its file system, passed after 15 s.
