# Aggregates, newest-first history and cold diffs

## Problem

Counting a million cached keys took 2.4 s in Python and summing them 6.7 s, since every row travelled to the client. The last 10 of 200,000 versions took 2.6 s, and a cold diff of 200,000 keys 12 to 18 s.

## Two new paged operations

Both are reads like a diff, so routing, forwarding, access control, turns, the CPU share and usage are the existing ones. `reverse` could have been a field of the `History` stream, but a node of release 0.5 would skip it and answer
oldest first. It refuses an unknown operation, and the Rust client, which also forwards, takes that refusal for `unavailable`. The rolling upgrade's test makes both reads on each new node after every restart.
The Python and TypeScript clients do not convert the refusal, so they get `invalid_argument` from a node of 0.5.

A history in reverse needs no cursor: the next page is the same request with a lower `through`. An absent `after` must stay absent, since the floor moves. The simulator found the remaining race in its first seed:
the floor can pass `after` while the page is read. The node then repeats the page from the new floor.

## Sums

| Arithmetic | |
|---|---|
| Integers exactly, others as 64-bit floats | Rejected. The result would depend on the pages, which depend on timing, and 0.1 + 0.2 is wrong for money |
| `bigdecimal` | Tried and removed. It changes the features of `num-traits`, and so rebuilds `object_store` and `s3s` |
| `dashu-float` for every number with a fraction | 1.34 s of CPU for a million prices, against 0.75 s for integers |
| **An `i128` for each number of fraction digits, and `dashu-float` beyond 18 characters or with an exponent** | Built. 0.76 s |

The limit of 400 digits on each side of the point admits every float that a program prints, and bounds the cost of an addition. `serde_json` walks the text once, builds nothing, and skips other values without recursion.

Values in memory were first read in batches of 4,096. With keys written in random order, each value then missed the processor's cache twice, for its checksum and for the parser: 1.7 to 2.3 s of CPU on a saturated machine.
Batches of 64, prefetched, take 0.9 to 1.1 s.

## The newest transactions of a prefix

Taking the newest N versions of each key costs the number of keys, and reading the tenant's chunks from their end costs everything that the tenant wrote since. Each block's footer entry already has its highest txid, so the
search visits blocks in that order, and stops when no other can hold a newer match. A later page would visit all the newer blocks again, so after 400 blocks it reads the chunks instead.

## Results

`logkv up --threads 6` with three nodes and its data on tmpfs, a release build without LTO, and 12 cores of a shared machine whose other cores were saturated. The values are JSON objects of about 140 bytes with five members.
Each cell has the range of three runs. The node's CPU time was within 10% of the elapsed time of each large aggregate.

| A million cached keys | Count | Sum |
|---|---|---|
| Python | 0.32 to 0.33 s | 0.73 to 0.74 s, of integers or of prices |
| HTTP | 0.32 to 0.33 s | 0.77 s |
| TypeScript | 0.30 to 0.38 s | 0.71 to 0.76 s |
| Command line, which is the Rust client | 0.35 to 0.39 s | 0.75 to 0.78 s |
| Python, keys written in random order | 0.35 to 0.36 s | 0.97 to 1.01 s |
| Python, plain integers | 0.32 to 0.34 s | 0.42 to 0.44 s |
| Python, on cores with a load average of 90 | 0.6 to 2.0 s | 1.3 to 4.8 s, with the same CPU time |
| Python, one run just after a restart with empty caches, on `reference` | 1.3 s | 3.9 s |

| Small requests | Python | HTTP | TypeScript | Command line |
|---|---|---|---|---|
| The sum of 10 keys | 1.5 to 6.5 ms | 0.7 to 2.0 ms | 1.0 to 2.4 ms | 14 to 17 ms |
| The last 10 of 200,000 versions of a key | 1.1 to 2.5 ms | 0.6 to 1.5 ms | 1.0 to 4.1 ms | 13 to 16 ms |
| The same for a prefix or a tenant, of one key or of 200,000 | 0.8 to 2.2 ms | 0.3 to 2.0 ms | | |

All 200,000 in reverse take 0.4 to 0.6 s over HTTP, and the last 10 just after a restart 0.23 s.

Beside six loops of sums, another tenant's sequential HTTP gets had a p50 of 0.33 and 0.39 ms, and a p99 of 4.6 and 5.4 ms. Alone, they had 0.33 and 0.36 ms, and 0.8 and 10.9 ms, so the machine's noise hides any effect on the p99.
Neither the peak's load nor a state on a real disk was measured beside aggregates.

A count takes 320 ns for a key, which misses the goal of 100. A fifth is copying memory, and the rest is spread over the merge. A loop over whole blocks, while one run has the next keys, should remove most of both.

## Cold diffs

A scan's read-ahead keeps finished pages in memory. A diff instead prefetches into the cache, and keeps no state: a later page that is dense fetches the next blocks, and the bytes after its values in each file that it reads sequentially.
In virtual time, 200 pages take 5 round trips with values of 20 bytes, 29 with 100 bytes and 62 with 1 KiB.

| 200,000 changed keys on `reference`, just after a restart with empty caches | Release 0.5 | Now |
|---|---|---|
| Followed by 12 more rounds of writes: Python; command line | 30.1; 14.4 s | 4.9, 6.0 and 6.2; 4.1, 4.3 and 4.6 s |
| In a store of 3.6 GB | 24.7; 15.7 s | 5.2 and 14.5; 6.3 and 8.0 s |
| The same, with the keys written in random order | 5.5; 3.7 s | 1.7 and 13.5; 3.9 and 8.4 s |
| Alone in their store, which the nodes download at their start | 1.6; 1.2 s | 1.7 to 2.8; 1.1 to 1.5 s |

So the target of 3 s is missed. The load average was 55 to 100, and the nodes were downloading their current state meanwhile, so the runs vary widely. The likely causes, which were not measured, are that download and the wait at the start of each
source file: the prefetch ends with a file, and does not open its successor.
