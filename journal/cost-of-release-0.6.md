# Release 0.6 against 0.5 on one machine

In memory, d299a65c needs 7% less CPU time in the nodes than release 0.5 (ba683ce8), has lower p99 latencies, and pays 20% less for bucket requests. On disk, its reads are no faster: both commits are overloaded at
multiple 0.35, and d299a65c has the higher get p99 in the second half of every pair of runs. It meets none of the targets below. No run had a violation, and no run passed its limits.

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

- The commits after d299a65c, which change the flush schedule, the threshold at which caches shrink, the detection of slow nodes, the backlog of size measurements and the wait of contended writes.
- Anything that starts after the first minute, such as the replacement of tenants' sizes.
- The disk workload at its full size, or at a multiple that the disk sustains. The full workload allows its row caches 60 s to fill, and its fixed memory costs are a smaller share.
  So the disk figures compare the commits with each other, and are not comparable with [those of release 0.5](cost-of-release-0.5.md).

## Against the targets

The ranges are of the three measured runs.

| Condition | Required; goal | 0.5 | d299a65c | Verdict |
|---|---|---|---|---|
| Nodes' CPU time for a request, in memory | 8; 4 µs | 14.2-14.5 µs | 13.1-13.6 µs | **Missed** |
| The multiple in memory, with a p99 of 5 ms for gets and 250 ms for writes | 2 for 10 minutes and 2.5 for 2; 4 | At 1.5: 12-62 and 276-414 ms | At 1.5: 8-13 and 261-270 ms | **Missed** at 1.5; no higher multiple was run |
| The same at 1.5 beside `tools/preempt_cores.py` | No failure, and a get p99 of 20; 10 ms | | | Not measured here |
| The multiple on disk, with 99.9% success | 0.35; 0.55 | At 0.35, 93.3-96.5% of the gets after 20 s | 92.3-95.0% | **Missed** in the scaled workload |
| Disk reads for a request | Goal 0.23 | 0.34-0.37 after 20 s | 0.35-0.37 | **Missed** |
| No failure after a restart that keeps the disks | None | | | Not measured here |
| Bucket requests for a month at multiple 1.5 | $4,000; $2,500 | $5,065-5,097 | $4,047-4,054 | **Missed** by 1% |

## In memory

| | 0.5, warm-up | 0.5 | d299a65c, warm-up | d299a65c |
|---|---|---|---|---|
| Steal time, cores | 0.03 | 0.03, 0.05, 0.07 | 0.03 | 0.03, 0.25, 0.06 |
| Nodes' CPU for a request, µs | 15.90 | 14.24, 14.52, 14.30 | 13.31 | 13.56, 13.25, 13.12 |
| Sequencers' CPU for a request, µs | 1.64 | 1.29, 1.30, 1.29 | 1.26 | 1.28, 1.24, 1.24 |
| Get p50, ms | 4.64 | 1.52, 1.58, 1.53 | 1.44 | 1.47, 1.45, 1.42 |
| Get p99, ms | 676 | 12.4, 62.5, 20.1 | 11.5 | 8.7, 8.0, 13.1 |
| The same in the median second | 43.3 | 6.3, 8.1, 7.0 | 3.6 | 3.8, 4.0, 3.7 |
| Seconds with a get p99 above 5 ms | 59 | 40, 50, 50 | 18 | 11, 17, 21 |
| Write p50, ms | 242 | 215, 219, 216 | 214 | 215, 214, 214 |
| Write p99, ms | 4,424 | 281, 414, 276 | 287 | 268, 261, 270 |
| Watch delivery p99, ms | 4,358 | 291, 397, 283 | 287 | 274, 268, 274 |
| Successful gets; writes | 98.2%; 94.8% | All | All | All |
| Successful scans; as-of gets | 98.2%; 97.8% | All | All | All |
| Violations | 0 | 0, 0, 0 | 0 | 0, 0, 0 |
| Bucket requests, $ a month | 4,778 | 5,065, 5,097, 5,070 | 4,071 | 4,054, 4,047, 4,051 |

The caches were on tmpfs, so there were no disk reads. The warm-up of 0.5 was the first use of the machine's memory, which is slow, so the two warm-ups are not comparable.

The ranges of the whole-run get p99 overlap, and 0.5 had 10.7 to 14.2 ms in [earlier runs of 120 s](cost-of-release-0.5.md). So three runs do not establish a gain in that figure.
The ranges do not overlap for the median second, the write p99, the CPU time and the price.

## On disk

| Whole run | 0.5, warm-up | 0.5 | d299a65c, warm-up | d299a65c |
|---|---|---|---|---|
| Steal time, cores | 0.02 | 0.02, 0.03, 0.03 | 0.01 | 0.02, 0.02, 0.02 |
| Nodes' CPU for a request, µs | 42.6 | 44.0, 43.8, 44.5 | 43.5 | 46.3, 44.3, 43.6 |
| Get p50, ms | 1.66 | 1.69, 1.69, 1.70 | 1.65 | 1.72, 1.68, 1.66 |
| Get p99, ms | 105 | 127, 143, 146 | 122 | 180, 147, 130 |
| Write p50, ms | 193 | 193, 193, 193 | 195 | 195, 195, 194 |
| Write p99, ms | 233 | 232, 238, 235 | 229 | 231, 228, 229 |
| Successful gets, % | 97.5 | 97.0, 96.5, 95.3 | 97.0 | 94.2, 97.0, 96.3 |
| Successful scans, % | 92.2 | 90.9, 88.7, 86.0 | 90.9 | 83.2, 90.2, 88.9 |
| Successful as-of gets, % | 93.9 | 92.9, 91.0, 89.2 | 92.8 | 86.6, 92.0, 91.2 |
| Successful writes | All | All | All | All |
| Disk reads/s, thousands | 92.8 | 91.0, 91.2, 87.0 | 94.2 | 87.9, 92.8, 91.4 |
| Violations | 0 | 0, 0, 0 | 0 | 0, 0, 0 |
| Bucket requests, $ a month | 4,672 | 4,660, 4,769, 4,628 | 3,608 | 3,407, 3,603, 3,505 |

| After 20 s | 0.5, warm-up | 0.5 | d299a65c, warm-up | d299a65c |
|---|---|---|---|---|
| Nodes' CPU for a request, µs | 46.6 | 46.9, 46.9, 48.8 | 48.9 | 51.1, 48.8, 49.0 |
| Get p99, ms | 96 | 93, 122, 124 | 153 | 166, 175, 168 |
| Successful gets, % | 96.4 | 96.5, 94.7, 93.3 | 95.6 | 92.3, 95.0, 94.7 |
| Successful scans, % | 87.0 | 87.4, 81.4, 77.4 | 84.8 | 74.3, 82.3, 81.5 |
| Disk reads for a request | 0.368 | 0.365, 0.358, 0.341 | 0.374 | 0.351, 0.367, 0.362 |

After 20 s, the get p99 of d299a65c is 43 to 73 ms higher in each of the four pairs, and its nodes' median CPU time for a request is 4% higher. The cause was not traced, and the causes of the failed reads were not recorded.
One untested explanation is that 0.6 sends a read that a busy disk refused to another replica, which cannot help when all replicas share one disk.
