# Release 0.6 against 0.5 on one machine

## The last comparison: 2b8885a0

In memory, 2b8885a0 needs 12% less CPU time in the nodes than release 0.5 (ba683ce8), has a get p99 of 4.6 to 5.9 ms against 17 to 162, and **meets the bucket's price with $3,939 to $3,969 a month**.
On disk, its median get is as fast as that of 0.5 again, but **its get p99 is higher in every pair**, and both commits are still overloaded. No run had a violation.

The [method](#method) is the same, on another machine of the same type, with three differences. The warm-ups lasted 15 s in memory and 25 s on disk. A program wrote 95 GiB of the machine's memory before them.
And each measured run of 2b8885a0 was followed by [the hot tenant's workload](compaction-by-range.md#on-a-quiet-machine). These runs too cover only the first minute, and only the scaled disk workload.

| Condition | Required; goal | 2b8885a0 | Verdict |
|---|---|---|---|
| Nodes' CPU time for a request, in memory | 8; 4 µs | 12.5-12.8 µs | **Missed** |
| The multiple in memory, with a p99 of 5 ms for gets and 250 ms for writes | 2; 4 | At 1.5: 4.6-5.9 and 268-287 ms | **Missed** at 1.5 |
| The multiple on disk, with 99.9% success | 0.35; 0.55 | At 0.35, 96.8-99.2% of the gets after 20 s | **Missed** in the scaled workload |
| Disk reads for a request | Goal 0.23 | 0.36-0.38 after 20 s | **Missed** |
| Bucket requests for a month at multiple 1.5 | $4,000; $2,500 | $3,939-3,969 | Met by about 1%; the warm-up had $4,026 |

| In memory | 0.5, warm-up | 0.5 | 2b8885a0, warm-up | 2b8885a0 |
|---|---|---|---|---|
| Steal time, cores | 0.49 | 0.18, 0.37, 0.21 | 0.05 | 0.02, 0.05, 0.17 |
| Nodes' CPU for a request, µs | 16.13 | 15.22, 14.04, 14.45 | 14.09 | 12.46, 12.69, 12.76 |
| Sequencers' CPU for a request, µs | 1.36 | 1.36, 1.26, 1.29 | 1.26 | 1.15, 1.19, 1.18 |
| Get p50, ms | 2.75 | 1.81, 1.58, 1.56 | 1.58 | 1.32, 1.36, 1.37 |
| Get p99, ms | 63.5 | 161.8, 29.1, 16.6 | 56.1 | 4.6, 5.9, 5.4 |
| The same in the median second | 20.4 | 10.2, 8.3, 7.7 | 6.8 | 3.0, 3.9, 3.9 |
| The same in the first second | 229 | 1,073, 255, 160 | 154 | 29, 43, 39 |
| Seconds with a get p99 above 5 ms | 15 | 59, 55, 58 | 8 | 11, 20, 17 |
| Write p50, ms | 227 | 221, 218, 216 | 218 | 214, 216, 215 |
| Write p99, ms | 533 | 504, 291, 301 | 301 | 268, 287, 281 |
| Watch delivery p99, ms | 537 | 459, 301, 313 | 320 | 283, 299, 297 |
| Successful gets, % | 100 | 99.95, 100, 100 | 100 | 100, 100, 100 |
| Successful writes, % | 100 | 99.97, 100, 100 | 100 | 100, 100, 100 |
| Nodes' peak memory, GiB | 42.2 | 50.9, 50.5, 50.3 | 45.7 | 51.3, 51.1, 50.9 |
| Sequencers' peak memory, MiB | 3,040 | 3,185, 2,314, 3,044 | 3,108 | 2,991, 3,047, 3,113 |
| Bucket requests, $ a month | 5,068 | 5,083, 5,043, 5,066 | 4,026 | 3,939, 3,969, 3,940 |

Release 0.5 had more steal time in every pair, which overstates the difference in p99. With less steal time, its get p99 was [21 to 32 ms](#in-memory).

| On disk | 0.5, warm-up | 0.5 | 2b8885a0, warm-up | 2b8885a0 |
|---|---|---|---|---|
| Steal time, cores | 0.02 | 0.01, 0.03, 0.03 | 0.01 | 0.01, 0.02, 0.02 |
| Nodes' CPU for a request, µs | 41.0 | 39.2, 42.3, 42.5 | 35.2 | 34.8, 37.6, 37.1 |
| Get p50, ms | 1.70 | 1.57, 1.66, 1.67 | 1.65 | 1.61, 1.61, 1.57 |
| Get p99, ms | 137 | 52, 127, 113 | 164 | **116, 146, 170** |
| The same after 20 s | 101 | 20, 110, 96 | 156 | **114, 141, 144** |
| As-of get p99, ms | 236 | 215, 243, 236 | 261 | **254, 279, 305** |
| Write p99, ms | 234 | 235, 231, 231 | 230 | 229, 229, 229 |
| Successful gets, % | 98.1 | 99.3, 96.6, 98.0 | 97.7 | 99.3, 97.7, 97.6 |
| The same after 20 s | 97.4 | 99.6, 95.5, 97.6 | 96.4 | 99.2, 97.0, 96.8 |
| Successful scans, % | 94.8 | 98.4, 89.5, 94.1 | 93.9 | 98.0, 93.4, 92.7 |
| Successful as-of gets, % | 96.2 | 98.9, 91.7, 95.5 | 95.1 | 98.3, 94.2, 93.7 |
| Successful writes | All | All | All | All |
| Disk reads/s, thousands | 93.3 | 97.7, 89.4, 94.0 | 92.6 | 96.9, 92.3, 91.8 |
| Disk reads for a request after 20 s | 0.365 | 0.388, 0.355, 0.376 | 0.354 | 0.382, 0.364, 0.361 |
| Sequencers' peak memory, MiB | 3,553 | 3,518, 2,736, 3,023 | 2,984 | 2,925, 2,879, 3,069 |
| Bucket requests, $ a month | 4,441 | 4,780, 4,614, 4,667 | 3,484 | 3,935, 3,746, 3,778 |

Every failure of 2b8885a0 was a read that the node's disk queue refused. In both commits, the success follows the disk's rate. The higher p99 on disk was not traced; f01916ea had 105 to 132 ms on another machine.
The sequencers' peak memory is now within the range of 0.5. No latency in memory rose with the client's pacing, the refusal of old unsent writes or the compaction by key range, but none of the three was measured alone.

## The comparison of f01916ea

The rest of this file precedes the comparison above.

In memory, f01916ea needs 12% less CPU time in the nodes than release 0.5 (ba683ce8), has a get p99 of 7 to 9 ms against 21 to 32, and pays 20% less for bucket requests. On disk it needs 9% less CPU time,
but **its median get takes 2.6 to 2.8 ms against 1.6**, and both commits are overloaded at multiple 0.35. It meets none of the targets below. No run had a violation, and no run passed its limits.

## Method

Both commits were built with `cargo build --release --locked --bin logkv`, which uses thin LTO, and each ran its own `logkv bench`. The machine was a 32-core AMD EPYC virtual machine with 128 GiB that ran nothing else.
The commits alternated, 0.5 first, for one warm-up and three measured runs each. A run executed these two commands in sequence, with an empty `DIR` on the machine's disk:

```sh
logkv bench --json --workload workloads/peak.toml --multiple 1.5 --duration 60s
logkv bench --json --workload scaled.toml --multiple 0.35 --keys 2000000 --duration 40s -- --cache-dir DIR
```

`scaled.toml`, in the repository's root, is `state_on_disk` with a fifth of its memory and disk cache, for a fifth of its keys. Its limit starts the report's second phase at 20 s.

```toml
base = "workloads/disk/state_on_disk.toml"
settle_time = "8s"
limits = [{ operation = "*", from = "20s", min_success_ratio = 0.999 }]

[cluster]
up_options = ["--memory-size=102MiB", "--cache-size=2458MiB"]
```

These runs do not cover:

- The commits after f01916ea, whose code concerns the fast log, relays and the wait of contending writes.
- Anything that starts after the first minute, such as the replacement of tenants' sizes.
- The disk workload at its full size, or at a multiple that the disk sustains. The full workload allows its row caches 60 s to fill, and its fixed memory costs are a smaller share.
  So the disk figures compare the commits with each other, and are not comparable with [those of release 0.5](cost-of-release-0.5.md).

## Against the targets

The ranges are of the three measured runs.

| Condition | Required; goal | 0.5 | f01916ea | Verdict |
|---|---|---|---|---|
| Nodes' CPU time for a request, in memory | 8; 4 µs | 14.6-15.2 µs | 12.9-13.0 µs | **Missed** |
| The multiple in memory, with a p99 of 5 ms for gets and 250 ms for writes | 2 for 10 minutes and 2.5 for 2; 4 | At 1.5: 21-32 and 297-350 ms | At 1.5: 7-9 and 283-287 ms | **Missed** at 1.5; no higher multiple was run |
| The same at 1.5 beside `tools/preempt_cores.py` | No failure, and a get p99 of 20; 10 ms | | | Not measured here |
| The multiple on disk, with 99.9% success | 0.35; 0.55 | At 0.35, 95.9-98.7% of the gets after 20 s | 97.0-98.9% | **Missed** in the scaled workload |
| Disk reads for a request | Goal 0.23 | 0.36-0.38 after 20 s | 0.37-0.38 | **Missed** |
| No failure after a restart that keeps the disks | None | | | Not measured here |
| Bucket requests for a month at multiple 1.5 | $4,000; $2,500 | $5,053-5,094 | $4,068-4,121 | **Missed** by 2 to 3% |

## What is worse

None of these was traced.

- **The median get on disk is 1.0 to 1.2 ms slower than in 0.5**, and twice as slow after 20 s. The earlier build d299a65c did not have that. Two changes since then may explain it:
  a batch's responses [wait up to 2 ms](miss-path.md#design) for its disk reads, and the [constant depth](disk-depth.md) keeps more reads in a saturated device.
- **The sequencers' peak memory is higher than in 0.5** in every measured pair: by 41 to 47% on disk, and by 3 to 69% in memory. But the warm-up of 0.5 reached a similar peak. It was not recorded for d299a65c.
- **The write p99 in memory is about 20 ms higher than that of d299a65c**, and the watch delivery's about 30 ms. More seconds have a get p99 above 5 ms.
  Those runs were on another machine of the same type, where 0.5 was faster too, so a regression is not established.
- The get p99 on disk is higher than that of 0.5 in two of the three pairs. The ranges overlap.

## In memory

| | 0.5, warm-up | 0.5 | f01916ea, warm-up | f01916ea |
|---|---|---|---|---|
| Steal time, cores | 1.27 | 0.05, 0.03, 0.03 | 0.37 | 0.09, 0.06, 0.03 |
| Nodes' CPU for a request, µs | 17.04 | 15.20, 14.68, 14.57 | 13.63 | 13.00, 12.99, 12.86 |
| Sequencers' CPU for a request, µs | 1.74 | 1.37, 1.30, 1.31 | 1.26 | 1.24, 1.22, 1.25 |
| Get p50, ms | 40.2 | 1.75, 1.59, 1.57 | 1.56 | 1.41, 1.40, 1.38 |
| Get p99, ms | 1,221 | 32.1, 30.5, 20.5 | 53.8 | 8.3, 8.7, 7.4 |
| The same in the median second | 346 | 9.2, 7.5, 7.8 | 5.4 | 4.6, 3.7, 4.7 |
| The same in the first second | Not recorded | 191, 307, 240 | Not recorded | 88, 46, 37 |
| Seconds with a get p99 above 5 ms | 60 | 59, 54, 50 | 34 | 24, 21, 27 |
| Write p50, ms | 424 | 216, 217, 216 | 224 | 212, 216, 213 |
| Write p99, ms | 4,063 | 301, 297, 350 | 346 | 287, 287, 283 |
| Watch delivery p99, ms | 3,916 | 309, 299, 358 | 426 | 309, 307, 295 |
| Successful gets; writes | 93.5%; 89.7% | All | All | All |
| Successful scans; as-of gets | 93.4%; 92.1% | All | All | All |
| Nodes' peak memory, GiB | 51.7 | 50.4, 50.3, 50.3 | 51.0 | 51.2, 51.3, 51.5 |
| Sequencers' peak memory, MiB | 3,470 | 2,975, 2,325, 2,873 | 3,937 | 3,068, 3,931, 3,580 |
| Bucket requests, $ a month | 4,585 | 5,094, 5,053, 5,085 | 4,200 | 4,083, 4,121, 4,068 |

The caches were on tmpfs, so there were no disk reads. The warm-up of 0.5 was the first use of the machine's memory, which is slow, so the two warm-ups are not comparable.

The measured runs' ranges do not overlap for the CPU time, the get latencies, the write p99 and the price. But the whole-run get p99 of 0.5 varies: it was 10.7 to 14.2 ms in [earlier runs of 120 s](cost-of-release-0.5.md).

## On disk

| Whole run | 0.5, warm-up | 0.5 | f01916ea, warm-up | f01916ea |
|---|---|---|---|---|
| Steal time, cores | 0.13 | 0.01, 0.01, 0.01 | 0.02 | 0.01, 0.01, 0.01 |
| Nodes' CPU for a request, µs | 47.5 | 41.9, 42.1, 40.2 | 40.6 | 38.5, 38.1, 37.9 |
| Get p50, ms | 1.77 | 1.64, 1.62, 1.57 | 3.09 | **2.83, 2.64, 2.73** |
| Get p99, ms | 156 | 110, 126, 67 | 159 | 121, 105, 132 |
| Write p50, ms | 193 | 191, 193, 193 | 194 | 194, 194, 194 |
| Write p99, ms | 234 | 234, 240, 230 | 227 | 229, 227, 231 |
| Successful gets, % | 93.4 | 97.2, 97.2, 98.8 | 97.9 | 98.2, 98.7, 99.1 |
| Successful scans, % | 80.7 | 91.3, 91.4, 96.5 | 93.8 | 94.1, 96.7, 97.1 |
| Successful as-of gets, % | 84.7 | 93.0, 93.2, 97.4 | 94.8 | 94.9, 97.3, 97.3 |
| Successful writes | All | All | All | All |
| Failed reads, thousands | 625 | 270, 263, 110 | 199 | 177, 117, 89 |
| Failed gets in the first 5 s, thousands | 138 | 61, 60, 38 | 51 | 25, 54, 17 |
| Disk reads/s, thousands | 81.4 | 91.0, 92.2, 96.6 | 93.2 | 94.1, 96.0, 96.2 |
| Sequencers' peak memory, MiB | 3,736 | 2,535, 2,803, 2,687 | 3,861 | **3,697, 3,944, 3,943** |
| Bucket requests, $ a month | 4,578 | 4,546, 4,758, 4,844 | 3,485 | 3,635, 3,854, 3,679 |

| After 20 s | 0.5, warm-up | 0.5 | f01916ea, warm-up | f01916ea |
|---|---|---|---|---|
| Nodes' CPU for a request, µs | 50.8 | 45.2, 46.4, 43.2 | 42.9 | 42.8, 42.4, 41.7 |
| Get p50, ms | 1.70 | 1.61, 1.62, 1.61 | 3.23 | **3.23, 2.99, 3.12** |
| Get p99, ms | 130 | 115, 131, 58 | 136 | 128, 115, 132 |
| Successful gets, % | 91.6 | 95.9, 96.2, 98.7 | 97.3 | 97.0, 98.9, 98.6 |
| Successful scans, % | 72.1 | 85.4, 85.8, 95.0 | 90.7 | 89.6, 96.0, 95.2 |
| Disk reads for a request | 0.324 | 0.360, 0.365, 0.382 | 0.371 | 0.368, 0.380, 0.380 |

Every failure of f01916ea had one cause: `throttled: too many reads that are not in memory are waiting in the node's disk queue`. The report of 0.5 has only the code, which was always `throttled`.
In its measured runs, f01916ea failed no get from 5 to 20 s, so its overload is the cold start and the second half.

f01916ea failed fewer reads in every pair. But the disk's rate rose from run to run, which favors the second commit of a pair, and the ranges overlap.

## The earlier build

The same method compared d299a65c with 0.5 on another machine of the same type. It precedes the leaves, the staged gets, the constant depth, the pools' shares and the overflow queue. Its warm-ups are omitted.

| | 0.5 | d299a65c |
|---|---|---|
| In memory: steal time, cores | 0.03, 0.05, 0.07 | 0.03, 0.25, 0.06 |
| Nodes' CPU for a request, µs | 14.24, 14.52, 14.30 | 13.56, 13.25, 13.12 |
| Get p99, ms | 12.4, 62.5, 20.1 | 8.7, 8.0, 13.1 |
| Seconds with a get p99 above 5 ms | 40, 50, 50 | 11, 17, 21 |
| Write p99, ms | 281, 414, 276 | 268, 261, 270 |
| Watch delivery p99, ms | 291, 397, 283 | 274, 268, 274 |
| Bucket requests, $ a month | 5,065, 5,097, 5,070 | 4,054, 4,047, 4,051 |
| On disk: steal time, cores | 0.02, 0.03, 0.03 | 0.02, 0.02, 0.02 |
| Nodes' CPU for a request, µs | 44.0, 43.8, 44.5 | 46.3, 44.3, 43.6 |
| Get p50, ms | 1.69, 1.69, 1.70 | 1.72, 1.68, 1.66 |
| Get p99 after 20 s, ms | 93, 122, 124 | 166, 175, 168 |
| Successful gets after 20 s, % | 96.5, 94.7, 93.3 | 92.3, 95.0, 94.7 |

Its higher get p99 on disk is gone, probably because a refused read no longer goes to [another disk that refuses](disk-depth.md#the-gets-p99-on-a-saturated-disk).

## One run on the fast log

After its last run, f01916ea also ran `logkv bench --workload workloads/fast_log/peak.toml --keys 2500000 --duration 40s`, with a steal time of 0.02 cores. Every request succeeded.
Writes had a p50 of 45 ms and a p99 of 257 ms, and gets 1.2 and 14.8 ms. That precedes 66551ecc, since which `logkv up` reserves no cores while it runs zonal buckets. [fast-log.md](fast-log.md#measurements) has the later runs.

## The sequencer's memory

The peak is that of the bulk load before a run, which the allocator keeps for 20 s. In one run of each build on 12 cores, the load of 2 million keys raised the active sequencer to 2,958 MiB, against 2,480 in release 0.5.
At 42,000 writes a second afterwards, it had 1,455 against 780 MiB. The standbys had about 100 MiB in both.

Release 0.5 kept the segments until they were indexed. This release keeps the last 10 s for replicas that lag, up to 1 GiB, whether or not one does. A shorter time would reset such replicas sooner.
So the older half of those segments now keeps only its headers, and a replica fetches their slices from the nodes.
That run of the bulk load was not repeated. One overloaded run at multiple 1.5 then had a peak of 2,911 MiB, against 3,068 to 3,937 above.
