# The compaction policy

## Problem

A read visits every run of its window, a replay every group of source files, and a flush rewrites the manifest. None of the three may
grow with the store's age, within 8 written bytes per byte of log.

## Policy

Deltas merge in tiers of four, and most merges rewrite only entries, which are 4% of a 1 KiB write. An image closes the window when the
deltas reach three times the last one, so images add a third. With a factor of 1, stored bytes would be 3 times the log; with 3 they are
2.34, and a replica holds 2.5 times its live state on average (computed; the simulation below gives 2.5). Old images are never thinned,
because this rule already bounds their share.

`measure_index planner` runs these functions over 100 simulated days of 2 billion keys and 300 TB per 90 days: 3.57 bytes written and 1.34
stored per byte of log, at most 31 deltas and a manifest of 42 kB per shard.

## What the first version got wrong

It passed the property tests unchanged. These came from working through large and idle shards.

| Defect | Consequence | Change |
|---|---|---|
| One merge at a time | A 300-million-entry merge outlasts the 96 deltas at which writes are refused (estimated) | Merges run concurrently on disjoint ranges, newer above older |
| The manifest listed every file and window | About 13 MB per flush for a 400 GB tenant (estimated) | Large runs and old windows have their own objects |
| Sources were rewritten in memory, up to 64 MiB | A small tenant's replay took two GETs per 32 MB of its shard's log | Rewrites stream, and a second rule joins up to 4 GiB. It costs one more written byte per byte |
| A replica switched manifests after at most 3 s of prefetching | An 8 GB image arrives later, so reads went to the bucket | The replica keeps reading the inputs until it has the output |
| A shard with no deltas never built an image | After a split, an idle half kept every segment of the store from being deleted | It flushes an empty delta, which starts the snapshot deadline |
| A failed compaction restarted the indexer | One corrupt block could stop flushes, and then writes | Jobs back off, and flushes continue |

Disabling the fourth or the fifth change makes its test fail. The first version of the fourth's test passed either way: every key had been
rewritten recently, so no read needed the image.

## Queues

A queue's head is behind every key that was consumed since the last image.

| Option | Result |
|---|---|
| An image when scans skip many deletes | Not built. Each image of an 8 GB shard is stored for 90 days |
| Remember "dead from A to B at T", and skip only the runs that end below T | The tail and every merge across T are crossed again: a scan p99 of 975 ms behind 291,000 deletes |
| Keep the range true under writes, by cutting out each key that is put | A p50 of 6 ms behind 970,000 deletes. But concurrent scans each made the first crossing, which took 4.8 s |
| The same, valid from the last delete's txid, and one scan at a time extends it | The slowest scan behind 3 million deletes took 1.7 s |
| **A sweeper scans from sampled deletes, and scans skip ranges after their first row too** | p99 6.5 ms and a maximum of 37 ms, against 1,294 and 1,884 ms |

These are from `workloads/shapes/queue.toml`, one run each. Without the sweeper, more than 1% of the scans arrive during each replica's first
crossing. The sweeper does that crossing while the deletes arrive. Among scattered deletes it costs one or two one-row scans per 1,024 deletes.
It runs on the feed's threads, because a low-priority thread could be preempted while it holds a tail's lock.

The first run with the sweeper still had a p99 of 299 ms. That was the generator: it checked each of the 3 million skipped keys for every
scan, 27 ms each time. Both figures in the last row are with the generator that remembers them; only the first is from a quiet machine.

A new replica still pays for the first crossing. Carrying dead ranges in the manifest would remove that, and would change the stored format.
