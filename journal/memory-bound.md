# Bounding a compute node's memory

## The problem

In the [independent check](independent-check.md), a node with `--memory-size 12GiB` grew by 8 GB in 6 s, and the kernel killed it. Its log shows that it had just
lost and regained its shards several times. Pausing 3 of 9 nodes at multiple 1 ran one machine out of memory too.

## What allocated

Heap profiles are from jemalloc: `cargo build --release --features tikv-jemallocator/profiling`, run with `_RJEM_MALLOC_CONF=prof:true,lg_prof_interval:30`.

| Run, before the changes | `--memory-size` | Largest node | What the profile showed |
|---|---|---|---|
| Multiple 0.3, 256 B values, both sequencers paused for 15 s | 1.3 GiB | 2.5 GiB resident | Requests 0.2 GiB, response buffers 0.15, watch catch-up 0.1 |
| Multiple 0.2, 256 B values, a shard's only replica paused | 1.6 GiB | 2.4 GiB resident | Nothing unusual |
| Multiple 1, 3 of 9 nodes paused | 3 GiB | 8.6 GiB allocated, and rising when the run was stopped | **2.7 GiB of key file indexes**, 0.8 of tasks and pending requests, 0.5 of HTTP read buffers |

The first guess was the backlog of requests and the 50,000 watches after an outage. Both are small. The cause is a cold replica under load. Up to 65,536 reads wait for
the same key files, and they shared the download but not its decoding: each parsed its own copy of each run's filter and block index, and held it while it waited for its block. That is
also most of their CPU time. The reduced runs have too few waiting reads to show it. The killed node was not profiled, so that it had this cause is an inference.

## Changes

| Memory | Bound before | Now |
|---|---|---|
| Decoded indexes and blocks of waiting reads | A copy for each read and run | One copy |
| Downloads in flight, or waiting for the disk | None while they waited for the disk | 96 MiB of misses and 512 MiB of prefetches |
| Pages that a catch-up or replay has read | 5 MiB for each watch | 512 MiB, and the 256 reads in progress. A full store discards a page that has stalled for 0.5 s |
| Values of scans that wait for the bucket | 1 MiB for each of 65,536 | A scan counts as up to 64 waiting reads |
| Responses of forwarded and waiting reads | None | 128 MiB for each pipeline, then `throttled` |
| Replicas that no one assigned | Every node loaded a shard whose replicas were silent | A node waits 2 s for the sequencer to replace them |
| Layers of shards that moved away | The caches' sizes | Discarded once unread for the retention, or for 60 s if that is longer |
| The sum, and freed pages | None | The limits below |

Only the first row was seen in a profile; the others come from reading the code.

The queues' limits add up to far more than they ever hold together, so reserving them would waste the cache. Instead a thread reads the allocator's page counts every 100 ms. The
*margin* is a quarter of `--memory-size`, and at least 1 GiB.

| Above `--memory-size` plus | Action |
|---|---|
| One margin, in allocated bytes | The cache of layers shrinks by the excess |
| Two margins, with freed pages | Freed pages return to the kernel at once, if they exceed 640 MiB |
| Two margins, in allocated bytes | A pipeline with 4,096 requests in flight gets `throttled` |

With all of this, the third run above had at most 5.0 GiB resident in any node, which is its hard limit. After a pause of both sequencers for 15 s at multiple 1 with 256 B values
(`sequencer_outage.toml`), nodes with `--memory-size 4GiB` peaked at 6.2 GiB. That is 4% above their hard limit, which does not count the allocator's metadata, stacks and
up to 640 MiB of freed pages. The changes were measured together.

| Option | Why not |
|---|---|
| Count every buffer against one budget | Exact only for the buffers that someone remembered. It would have missed the indexes and the HTTP client's buffers |
| A shorter decay of freed pages | Touching them again stalls request threads ([memory-tier.md](memory-tier.md)) |
| A limit on concurrent catch-ups | A few hundred stalled subscribers would delay all others |

[HG5](bugs/HG5-index-lag-exhausts-memory.md) later lowered the last two limits to 1.75 margins and the 640 MiB to 128, and made the bound on the tails follow the setting.

The tails' records follow `--max-tail-records`. A catch-up through a node that is not a replica holds up to 4.25 MiB of credit, which has had a pool since [H22](bugs/H22-limits-of-large-clusters.md).

## The disk caches

They grew to 8-9 GB in the 30-minute run, and then stayed there for 13 minutes, so the limit held. They were level at 1.1-1.7 GB until the faults began to move shards. A replica
discards the layers that its manifests drop, but nothing told a node about the layers of a shard that it no longer held, so only eviction removed them.

## Small machines

In release 0.5 the default setting was half of the memory, and the margin at least 1 GiB, so the bound exceeded the memory below 4 GiB. With 1 GiB, an import of 600,000 rows of 1 kB
reached 1.5 GiB (R72). A smaller default alone cannot fix that, since two margins exceed the machine. So the margin now follows what the process may use, and the pools, the flushes and the tails' capacity follow the margin.

| Memory | Setting; margin | Peak resident memory in one import | |
|---|---|---|---|
| 1 GiB | 256; 299 MiB | 802 MiB | First attempt: a sixth of the memory for what is outside the heap |
| 512 MiB | 128; 149 MiB | **661 MiB** | The same. What the limits do not control is about 250 MiB, whatever the size |
| 1 GiB | 256; 256 MiB | 798 MiB | At least 256 MiB for what is outside the heap: chosen |
| 768 MiB | 192; 160 MiB | 742 MiB | The same, but too close to its limit |

The sizes were reported through `/proc/meminfo`, and not enforced. Below 896 MiB the default is refused. The fixed bounds of the prefetches and of the waiting writes do not follow the margin, so only the hard limit's throttling holds those.

## A backlog evicted the rows

At full size, the rows fell from 1,300 to 500 MB within 4 s of a takeover. Every 100 ms the caches shrank by the excess of the allocated pages over the soft limit. An evicted row leaves its page allocated, so the next check found the same excess,
and 20 MB for 2 s were enough to evict most of them. Evicting rows is therefore no remedy for a short peak, and their misses prolong it.

With the state on disk, the caches now yield a fifth of the setting in a minute between the soft and the hard limit, so those three quarters of a margin belong to backlogs. Above the hard limit they shrink at once, as before, because the bound on the tails counts on that.

`workloads/disk/state_on_disk.toml` ran at multiple 0.14 with 700,000 keys, `--memory-size=256MiB`, `LOGKV_MEMORY_LIMIT=1024MiB`, two cores for each node, and a sequencer's kill after 12 s. Each is one run, and the second also has the pools' shares.

| | One node's rows, every 4 s, MB | Get p50 and p99 in the second after the kill's, ms |
|---|---|---|
| Before | 92, 141, 167, **105**, 113, 154, 183 | 150; 676 |
| After | 71, 127, 164, 175, 181, 211, 211 | 2; 438 |

The queues' bounds still add up to more than the margins. What took the memory at full size was not profiled; most of the candidates, such as shared writes, mailboxes and tails, grow only while the stream threads are late.
