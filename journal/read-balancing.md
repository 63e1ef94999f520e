# Spreading a tenant's reads

## Problem

A client sent all reads of a tenant to one replica. With 330,000 gets, 20,000 scans and 70,000 writes a second on one tenant, its gets had a
median of 23 ms and the other tenants' a p99 of 124 ms, while two of the three nodes were a third busy. On separate machines, the largest tenant's
reads and the audit replay crossed one pair of machines ([send-once.md](send-once.md)).

A node already ran each pipeline's batches on any request thread, so the limit was the node, not a thread.

All runs below are single runs of 10 to 16 s on one shared 32-core machine, with at most 1 million keys and builds without link-time optimization.
The workloads are those of `workloads/uneven/`, with the event moved to 4 s.

## Which replica

| Option | Verdict |
|---|---|
| A random or the least loaded replica for each read | Not built. Every replica would cache every row |
| Every tenant divided by key | Not built. Every replica would cache all key blocks and index every partition of the tail |
| The sequencer lists hot tenants in the topology | Not built. It would serve the Python client too, but reports take a second, and each change makes every client fetch the topology |
| **The client divides a tenant by key from 5,000 reads/s** | Chosen. It reacts in 100 to 200 ms, and each row stays on one replica |
| Weights that follow the mean latency | Not built. A control loop is slower than a host's stall of 50 to 110 ms |
| **A latest read leaves a replica whose oldest unanswered batch is twice another's delay, plus 2 ms** | Chosen. It also covers many small clients of one tenant, a slow machine and a full link |

Writes stay on one replica, so that a caller's writes of one key keep their order when the tenant becomes hot.

| Hot tenant as above, beside 250,000 gets and 50,000 writes a second | Its get p50 / p99, ms | Others' get p99 in the seconds with it, ms |
|---|---|---|
| Before (7770cb8) | 22.9 / 385 | 13-238 |
| Both rules | 1.0 / 6.0 | 1.8-3.6 |
| Also the allocator that merges free extents | 1.0 / 3.2; every limit met | 1.6-3.2 |

The first row overstates the gain, since its generator lagged in three seconds. In its first two hot seconds, the hot p99 was 35 and 23 ms. The two rules were not timed separately.

`moving_hot_tenant` and `hot_keys` were not used for tuning. The first met every limit on the last build (hot get p99 4.4 ms, others 3.5 ms). Before the allocator's
change, and beside other programs, it had 352 and 110 ms, and `hot_keys` had 7.6 and 5.8 ms. On the last build it had 3.2 and 5.2 ms, and missed the others' limits
only in the three seconds before the tenant was hot. The generator's lag p99 was 10 to 35 ms in the first seconds of about half of all runs, for a reason that was not found.

## The Python and TypeScript clients

Both sent all of a tenant's reads to one replica. They now divide it by key from the same rate, and move a read that a disk refuses.

| Option | Verdict |
|---|---|
| **Exact counts for each window of 100 ms, in a dictionary** | Chosen. One thread owns it, and it holds at most a window's reads. A count takes 0.10 µs in Python and 0.04 µs in TypeScript |
| **The Rust client's rendezvous hash in Python** | Chosen, so that both select the same replica. It takes 0.44 µs with two replicas |
| The same in TypeScript | Not built. `hash-wasm` takes a seed only asynchronously, and each key is one |
| **CRC-32 and an integer mixer in TypeScript** | Chosen, at 0.12 µs. A row that both it and another client read is on two replicas for half of the keys. Giving this function to the other two would end that |
| The rule of twice the delay plus 2 ms | Not built or measured. An event loop runs its callers for milliseconds while responses wait in the socket, which would look like a slow replica and move cold tenants too. Both leave a `slow_node` and a silent one |

The runs had 3 nodes of a development build and 2 replicas, on a shared machine with a load average above 100. Each process had 256 callers on 10,000 skewed keys of
one tenant, 20 cold tenants, and one caller that read its own writes. Every value was checked, and no request failed.

| | Before | After |
|---|---|---|
| Shares of the hot tenant's gets, Python | 100% and 0 | 54% and 46% |
| The same, TypeScript | 100% and 0 | 53% and 47% |
| Cold tenants on one replica, both clients | 20 of 20 | 20 of 20 |
| Three TypeScript processes, thousands of gets/s, alternating runs of 4 s on 12 cores | 181, 237, 228 | 289, 159, 303 |
| The same, one run on cores that other programs saturated | 63 | 50 |
| Longest get when the tenant's own replica is killed, Python and TypeScript, ms | 256 and 669 | 194 and 145 |
| The same when it is paused for 3.5 s | 1,185 and 1,184 | 1,224 and 1,050 |

The rows of faults are single runs. The cause of the run with 159 was not found. On saturated cores, a closed loop probably waits for the slower of two nodes.

| Client CPU time for a get with 256 callers, µs, three alternating runs | Before | After |
|---|---|---|
| Python, one tenant | 14.4, 15.1, 13.5 | 16.5, 17.4, 12.1 |
| Python, 100 tenants | 16.9, 14.1, 11.3 | 15.0, 12.4, 9.8 |
| TypeScript, one tenant | 4.7, 6.1, 4.0 | 5.1, 4.8, 4.9 |
| TypeScript, 100 tenants | 7.1, 5.4, 5.6 | 6.7, 6.2, 5.7 |

The noise exceeds the differences. A hot tenant's messages are half as large, so its gets may cost somewhat more than the hash explains.

## Replays

A replay is a closed loop, so it fills its HTTP/2 window of 8 MiB, which is 33 ms of a 2 Gbit/s link.

| Option | Verdict |
|---|---|
| The node paces replays by its barriers' delay | Not built. A queue between the node and one client does not delay barriers |
| The client pauses a replay while its reads are slow | Not built. An audit runs in another process than the reads that it delays |
| **A window of two batches plus 256 MB/s times the time that connecting took** | Chosen |

`benchmarks/limited-links`, with 6 nodes at `2gbit`, ran the peak mix at multiple 0.4:

| | Get p99, ms | As-of get p99, ms | Replay, MB/s |
|---|---|---|---|
| Before | 30.0 | 17.9 | 102 |
| The window, and the two rules | 8.0 | 7.7 | 151 |

As-of gets never leave a slow replica, so their gain is mostly the window's. On loopback, the peak mix's replay made 452 MB/s, and 670 MB/s before.
The Python client and HTTP keep their own windows.

## Nodes of different speeds

| Option | Verdict |
|---|---|
| Weigh each node's share by its reads per busy second | Not built. That ratio depends on the batch size, and each move downloads a shard |
| **Add a replica while all of a shard's nodes are 75% busy** | Chosen. Clients already level the load within a shard, and nothing moves |

With 10 single-threaded nodes, one tenant offered 200,000 scans/s, over three times what its two replicas served. Its shard had four replicas 12 s later, each with
27,000 to 34,000 reads/s. **That is far slower than the goal of eight nodes within a second or two**: 56% of its scans and 5% of all gets failed in the run. A shard gains one replica at a time, after two busy reports of
nodes that load nothing. `workloads/read_scaling.toml` is the test for separate machines.

## The generator

| Option | Verdict |
|---|---|
| Other generators only read, and check the bytes | Not built. It would miss stale and skipped versions |
| They send their observations to the owner | Not built. It needs a protocol between generators, and one clock |
| **Each generator takes a key prefix of the tenant** | Chosen. Every check stays exact, but no key is written by two generators, and the tenant's watch becomes one for each |
