# D3F2: a planned handoff can stall a shard's reads for 600 ms

Status: fixed

- **Found by** the simulator's `planned_handoff_hardly_delays_a_request`, in one schedule and then in 3 of 201 seeds.
- **Symptom.** Gets that reached one or two nodes, for some of the shards, waited for about 600 ms after the successor became active. The limit is 100 ms.
- **Cause.** The nodes leave the predecessor one after another. It took those that had left for lost, and sent the others a view in which their shards had no replica.
  A node keeps its routes until the successor's first placement, so it held those reads for the successor's whole grace period.
- **Wrong guesses.** The first schedule also had a node that lost the old connection before the welcome, which was incidental. The feed's timeout for a confirmation is 500 ms too.
- **Fix.** Once it has announced the handoff, the predecessor's views carry no placement, like the successor's first ones (`sequencer/placement/cluster.rs`). They still carry the settings.
- **Cost.** A node that really fails in that last second stays in the routes until the successor's first placement.
- **Test.** `last_node_to_leave_the_predecessor_keeps_its_routes` in `crates/logkv-sequencer/tests/log/placement.rs`.
