# What memory holds when the state is on disk

## Problem

On `state_on_disk.toml`, a get took about 0.55 disk reads, and at most 0.3 are allowed. Footers and decoded blocks kept a fixed share of the memory, the
rows' table could not grow, and a key's misses were remembered only in the free ways of its set ([row-cache.md](row-cache.md)).

## Model

One node's third of the workload at multiple 0.4: 3.3 million keys, gets and writes with the same skew, a new value size at each write, and a tail of 3 s.
Rows have 430 MiB, 105 bytes of key and header, and the allocator's rounding. The figures are the misses for a get from second 60 to 240, one run each.

| Policy | Misses | Own gain |
|---|---|---|
| LRU, by sampling | 0.402 | |
| Read count over size, with counts that outlast eviction; the lowest of 24 rows is evicted | 0.266 | 0.136 |
| **And a written value is offered if its key was ever read** | 0.262 | 0.005 |
| The true frequencies instead of counts | 0.240 | |

| Variation of the bold row | Misses | Decision |
|---|---|---|
| Samples of 8; of 64 | 0.264; 0.261 | About 25 |
| Counts halve after 8, 4 or 2 misses for each row | 0.267; 0.270; 0.281 | About 10. A key at the limit is read 1.5 times a minute |
| Writes count as reads; only those of keys that were read | 0.258; 0.260 | No: it helps only where both have one distribution |
| A prior of +0.5, or of -1 with a floor; size to the power 0.8 | 0.262; 0.262; 0.263 | No |
| 30 MiB less | 0.270 | So 10 MiB of anything else cost 0.003 |
| 24 bytes less for a row | 0.256 | Not built: large rows need the reference count and the length |
| No rounding by the allocator | 0.251 | Not built: it needs an allocator of our own, with compaction |

## Moving hot sets

| The hot keys move every | 5 s | 30 s | 120 s |
|---|---|---|---|
| LRU | 0.541 | 0.430 | 0.407 |
| Counts that halve after 8 misses for each row | 0.511 | 0.421 | 0.322 |
| The best of three detectors that halve sooner when frequent rows are idle | 0.502 | 0.403 | 0.312 |

The guess that slow aging would lose to LRU was wrong here. It should still fail where keys are read only while they are new, because dead rows then have higher counts than
any candidate. So the cache measures the reads of its rows by count and idleness, and scales each count by that, much as LHD does. Two first versions failed a test of frequent keys
between floods of single reads:

- Valuing a row by its next pass alone made a periodic row worthless just after its read. It is now valued at its best idle time.
- In passes without any hit, the smallest class kept the most of its prior and won. The sums now decay over passes, and a floor lets the count decide. The two were not tried apart.

The same traffic on the code itself, where 455 MiB include the table and the ghosts. All rows but the first are at a tenth of the size. Those with * precede the second fix.

| Traffic | Misses | Reference |
|---|---|---|
| The mix* | 0.266 | 0.267 with twice the ghosts |
| The mix at a tenth | 0.276 | 0.253 after 15 minutes, on an earlier version |
| Moving every 5, 30 and 120 s | 0.484; 0.392; 0.320 | |
| Each key is read ten times, among the newest 3% or 40% of what fits | 0.102; 0.117 | At least 0.1 |
| Uniform reads* | 0.651 | Small values are a third of the keys |
| Every value has 1 KiB*; 1 MiB* | 0.324; 0.324 | An eighth and a sixth of the keys fit |
| 16 bytes* | 0.347 | A tenth fits |

## The division

| Option | Verdict |
|---|---|
| Shares from the manifests' sizes, as before | Removed. A replica reads half of its tenants, so half of the footers' share held decoded copies of key files |
| Decoded blocks instead of whole key files | Not built. An estimated 120 bytes for each entry that is read instead of 40 for all, and one read for each new block |
| **Rows get what the others use no longer; idle parts expire, with the rows' misses as the clock** | Chosen |
| Past rows in the table of the current ones | Not built. They live for seconds, and would keep their counts for minutes |
| Superseded versions for the gets of 1 to 20 s ago | Not built. Each is read 0.25 times, which pays only below about 500 bytes (computed) |
| **A range of a state run is kept from its second read within a period** | Chosen. It breaks even at a read in 3 s, which about 13% of the mix's scans exceed (computed) |

With 3 million keys, 154 MiB and multiple 0.12, from second 60 to 91 of one run, a node had 124 MiB of rows, 15 of footers, 11 of key files, and 1.4 each of blocks and past rows.
All requests together took 29,300 disk reads a second, for 66,200 gets, 3,600 as-of gets and 2,160 scans.

## The whole workload

Full size on a quiet 32-core machine, with shortened runs. Figures are from second 60 on, and no run had a violation.

| Commit | Multiple, duration | Steal | Successful gets, scans | Get p99 | Requests' disk reads/s: state blocks, values, keys | Bucket misses/s | Rows, MiB | Nodes' cores |
|---|---|---|---|---|---|---|---|---|
| 9de40ed | 0.4, 120 s | 0-1.1 | 58%, 17% | 11.6 s | 12,000; 19,000; 24,000 | 2,017 | 154 | 15.5 |
| 9de40ed | 0.28, 108 s | 0-2.4 | 88%, 67% | 10.9 s | 28,000; 33,000; 14,000 | 357 | 226 | 12 |

The smaller run had hidden a backlog. The load writes 11 GB in 31 s, so two replicas owe the one disk over 40 GB of deltas and state runs. Beside reads, the background got
175 MB/s, and most reads still went to deltas. The heap then exceeded its margin, which shrank the key files' memory before the rows', so that a miss took two reads. Rows now shrink first.

Three more runs had f14f57d with early versions of three fixes for that backlog: a growing share of the disk for the background, cheaper state runs during a load, and downloads that do not wait for the disk.
The host was not quiet, and the fixes were not run apart. No run had a violation.

| Multiple, settle time, duration | Steal | Successful gets, scans | Get p99 | Requests' disk reads/s: state blocks, values, keys | Bucket misses/s | Rows, key files, footers, MiB | Nodes' cores |
|---|---|---|---|---|---|---|---|
| 0.4, 90 s, 108 s | 0.1-3.7 | 85%, 55% | 146 ms | 47,000; 7,700; 200 | 1 | 372, 67, 49 | 12-13 |
| 0.25, 20 s as specified, 180 s | 0.2-11 | 73%, 30% | 272 ms | 16,000; 10,000; 7,400 | 2,002 | 189, 49, 48 | 9-13 |
| 0.32, 90 s, 108 s | 0.1-12 | 81%, 45% | 153 ms | 30,000; 6,400; 100 | 27 | 357, 84, 45 | 9-13 |

At 0.4, the disk made about 60,000 reads/s beside 300 MB/s of writes, where the smaller run extrapolates to 98,000. At 0.32 it made 38,000 for 18 s without steal, for a reason that was not found.
Release 0.3 was not run beside any of these.

## Gets alone

With only the mix's gets and writes, at a tenth of the size and rate, a get took 0.306 disk reads from second 63 to 236, and 0.296 from second 180. That is one run. Rows had 42 of 51 MiB.

A batched hit took 207 to 248 ns, against 195 to 235 in the previous table, and replacing a row 1.12 to 1.32 µs, against 1.02 to 1.20. Those are ten alternating rounds on a million rows of 1 KiB,
with huge pages, outside the server and on a loaded machine. At four rows for a set, overflows made 0.5% of those gets miss, so the table is now sparser until the cache is full.

## Open

- Nothing slows writes to the rate at which the replicas' disks store them, so a fast load leaves a backlog that reads then prolong.
- Key files and footers take a quarter of the memory at full size, not the estimated tenth. A key file stays whole although a replica reads half of its tenants. Halving both would save about 0.017 reads for a get (from the model).
- The heap beside the caches is about 750 MB at multiple 0.4, and exceeds the margin during a backlog.
