# CPU per request

## The problem

Multiple 1 took 23 of 32 cores, and multiple 1.5 overloaded the machine at 27. The profile was flat: no function had 5%. A get that costs 1.3 µs in a
single-threaded benchmark cost 8 µs in a batch on a node.

## The hardware

A pointer chase on the test machine, a virtual machine with huge pages, in nanoseconds per load:

| Working set | Dependent loads | The same, after the thread slept for 0.5 ms | Independent loads |
|---|---|---|---|
| 256 KiB | 6 | 52 | 1.4 |
| 16 MiB | 189 | 201 | 14 |
| 2 GiB | 339 | 381 | 23 |

So the cost of a request is its number of dependent misses, and a thread loses its caches whenever it sleeps. A cached get had about 12 such misses,
and a get from the layers about 65 (both counted in the code).

## Changes

Cores at multiple 1, from profiles on a shared machine whose speed varied by a quarter between runs. Differences under 0.2 are within that noise.

| Change | Before | After | |
|---|---|---|---|
| A row is valid for a range of txids, and a batch prefetches its rows ([row-cache.md](row-cache.md)) | 1.14 | 0.57 | Row and tail lookups |
| A waiting get holds its key inline; jemalloc | 0.68 | 0.52 | Decoding requests |
| jemalloc instead of mimalloc ([memory-tier.md](memory-tier.md)) | 2.2 | 1.3 | The allocator, in all processes. Part of it moved to the first touch of each block, and no total gain was visible |
| A node writes to the sequencer at most once per millisecond | 0.42 | 0.25 | Sending writes. It adds up to 1 ms to each |
| The tail's sorted keys hold their first 16 bytes | 0.58 | 0.58 | Appending: no gain |
| A key file remembers its footer; values and blocks are prefetched | 1.19 | 1.24 | Gets from layers: no gain. A window now has more runs, because images are rarer |
| Images every 40 s instead of every 17 to 24 s, spread evenly | | | Not isolated |

The eight-way search of block indexes, the presized buffers and the client's skipped sweeps came after the last profile, and were not measured alone.
On the idle machine, the changes other than the inline keys and the images together took the nodes from 14.6 to 12.6 cores and the generator from 6.5 to 5.8.

The expectation was twice that. Most of what remains is spread over work that a batch cannot overlap: 24,000 batches a second of about 30 requests
each, every one of which wakes threads with cold caches in three processes.

## Second round

Cores at multiple 1 in two profiles of one shared machine. The second also has [pinned threads](core-placement.md), whose caches stay warmer: functions that did not change took
10-25% less, which is part of every gain below.

| Change | Before | After | In |
|---|---|---|---|
| [Direct decoding](pipeline-encoding.md#direct-encoding-of-the-common-messages) of requests | 0.54 | 0.11 | Nodes |
| Direct encoding of responses, into pooled buffers | 0.47 | 0.17 | Nodes |
| The same two in the client | 0.88 | 0.35 | Generator |
| A block is searched eight ways instead of being loaded whole, and is reached without the cache's lookup | 1.97 | 1.49 | Scans, and gets from layers |
| A tail partition is indexed only while it is read | 0.91 | 0.55 | Appending and trimming |
| Tenants are drawn 32 at a time; acknowledgements are applied in prefetched batches | 0.44 | 0.16 | Generator |
| All processes, with the [new watch delivery](watches.md) | 24.2 | 17.3 | |

Lazy indexing works because clients read each half of a shard from one replica. A partition that nobody reads keeps up to 4,096 records unindexed, so the first read after
a failover pays a few milliseconds (estimated).

| Did not help | |
|---|---|
| Fat link-time optimization with one code generation unit | Nodes 13.2 cores against 12.9, generator 6.6 against 6.2, at multiple 1.5; the build takes three times as long |
| The shortcut to a block, by itself | Finding footers and blocks went from 0.30 to 0.21 cores, little more than unchanged code gained. Its two dependent loads remain |

| Considered | Why not yet |
|---|---|
| Serving a latest read without a barrier, when no slice in flight has its key | The value would be right, but `read_txid` could be below an acknowledged txid |
| Scans and as-of gets on idle-priority threads | Their responses would need a wakeup and a socket write of their own, which costs a quarter of the gain (estimated) |

## Third round

[Interleaved reads](interleaved-reads.md) have their own entry. The shared machine's speed varied by a third between these profiles, so each figure is the cost of what was removed, at multiple 1.75 to 2.

| Change | Removed, in cores | Notes |
|---|---|---|
| A slice keeps its keys' hashes, and a trim uses those | 0.12 for parsing cold slices to renew rows, and part of the 0.45 for removing them | Each record's length leads to the next, so parsing is a chain of misses |
| `SlotTable` instead of `slab` for pending requests | 0.25 in the generator's prefetch, and 0.2 in the client's insertion, under overload | Indexing a slab reads the slot, so the "prefetch" was the miss. The generator's insertion still costs 0.09 at multiple 1.5 |
| A reader does not spin again for a tail lock whose holder lost its core | 0.36 under overload | Nothing at a sustainable load |
| The client splits responses without Tonic | 0.22 | [pipeline-encoding.md](pipeline-encoding.md) |

## Fourth round

The cost at multiple 2 of what each change addresses, from one profile. Only the stand-in's was measured again by itself.

| Change | Cores before | Notes |
|---|---|---|
| The stand-in copies bodies on tmpfs without a second thread | 1.67 in all | 1.39 and 1.44 afterwards |
| One read in eight counts for its tenant's usage | 0.19 | Only while the node is congested |
| A response boxes its error | 0.13 | Each was moved with the size of an error |
| Shards and shared writes are found in compact arrays | 0.16 | |

What remains is flat. The largest single items are wakeups between a node's request threads and in the stand-in (1.2 cores), and stalls on prefetches (2.1).

## One orchestration of reads

A single read and a pipeline's read had separate code for what follows a miss, and for the wait for a replica. `Session::serve_read` now takes every step, from wherever a batch stopped.
The batch keeps its own barrier and its interleaving. Running a single read as a batch of one was rejected without a measurement: it would add a task and a wakeup to every unary call.
