# HG92: tails of long keys took a node above its bound on memory

Status: fixed

- **Found by** an independent model test of the fix of [HG5](HG5-index-lag-exhausts-memory.md), on the running programs.
- **Symptom.** In an index lag, keys of 1,000 bytes took a node with `--memory-size 128MiB` to 3,037 to 3,081 MiB. Its bound is 2,176.
- **Cause.** The index of a tail copies each key, and twice more for a timer. The capacity counted only the records.
- **Fix.** A tail counts those bytes when a slice arrives, since any read can index it. Each node reports them for each shard, above the committed watermark.
  The sequencer subtracts their sum over all shards from the smallest capacity, down to a quarter of it, which fits with any keys.
- **Measured.** With the independent test's script, one run each of a debug build: a peak of 2,012 MiB with tails of 434 MiB, and with a TTL on each key 2,025 MiB with tails of 272 MiB.
- **Rejected.** Keys that refer to their slices: the keys of timers are in no slice, and a key would keep its first slice after the flush. A node that subtracts its own keys: failures can move the other shards to it.
- **Cost.** Backpressure starts earlier with long keys, also on nodes above 2 GiB, and a repeated key counts each time. Each slice has 8 more bytes, and each report a number for each replica, which earlier releases ignore. Speed was not measured.
- **Limits.** The count is up to a second old. It omits a shard whose replicas are all of an earlier release, and is too low while all of them load. The index's fixed size for each record is still bounded only by `--max-tail-records`.
- **Tests.** `keys_of_every_shard_count_once_against_the_tail_capacity`, `measured_keys_include_the_keys_of_timers` and `lookups_are_right_whenever_slices_are_indexed`. In later builds, the first failed without the sequencer's subtraction, and the second without the count of timers.
  All three passed when a node reported no keys, so the simulator's `long_keys_count_twice_against_the_tail_capacity` was added, which failed there.
