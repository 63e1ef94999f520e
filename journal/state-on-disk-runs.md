# The peak mix after the redesign of the disk path

One run for each row, on one 32-core machine, without a violation. 584210a5 was built without LTO, and compilers and tests ran beside its runs.

## State on disk

`logkv bench --workload workloads/disk/state_on_disk.toml --multiple M --duration 120s -- --cache-dir DIR`. Success and latency are from second 60, and the rest is of the whole run.

| Code | Multiple | Steal | Successful gets, scans | Get p99 | Nodes' CPU for a request | Disk reads/s | Written MB/s | Written for a log byte | Stored for a live byte |
|---|---|---|---|---|---|---|---|---|---|
| 70adfe1 | 0.25 | Not reported | 95%, 78% | 2,408 ms | 75 µs | | | | |
| 584210a5 | 0.25 | 0.1 | 100%, 100% | 8.0 ms | 45 µs | 67,000 | 216 | 3.1 | 1.74 |
| 584210a5 | 0.4 | 0.06 | 82%, 50% | 242 ms | 62 µs | 72,000 | 330 | 3.0 | 1.76 |

At 0.25 only the get p99 missed its limit. The stored bytes are those of full caches of 12 GiB, so they do not show what a replica needs.

Multiple 0.4 needs about 98,000 reads/s (extrapolated), beside 330 MB/s of writes. The known costs:

- Nothing slows writes when state runs or downloads lag, so a run starts with the backlog of its load. A node's resident memory then exceeded its documented bound.
- Key files and footers take a quarter of the memory, and a replay reads about 67 MB/s.
- A thread that waits for a core holds its part of the device's queue depth, which has no metric.

## State in memory

`logkv bench --workload workloads/peak.toml --multiple 1.5 --duration 50s`, in this order. Every get and write succeeded, and no run met the latency limits.

| Code | Steal | Get p99 | Write p99 | Nodes' CPU for a request |
|---|---|---|---|---|
| 584210a5, for 60 s beside the simulator's tests | 0.01 | 226 ms | 485 ms | 9.3 µs |
| 70adfe1 | Not reported | 5.2 ms | 237 ms | 10.8 µs |
| 584210a5, alone | 0.03 | 11.2 ms | 399 ms | 12.1 µs |
| edc86fc7 | 0.8 | 83 ms | 836 ms | 13.4 µs |
| 70adfe1 | Not reported | 26 ms | 647 ms | 13.0 µs |
| edc86fc7 | 0.5 | 11.5 ms | 315 ms | 13.0 µs |

The ranges overlap, so a regression is neither shown nor excluded. Profiles of the second and third run differed in no single function by more than 1.5% of the samples, apart from renamed or
inlined ones and prefaulting.

## State on disk at multiple 0.4, on an otherwise idle machine

`logkv bench --json --workload workloads/disk/state_on_disk.toml --multiple 0.4 --duration 40s -- --cache-dir DIR`, with release builds on a 32-core virtual machine, in this order. Both commits ran b1bb56ac's workload. No run had a violation. The figures cover all 40 s, so they include the row caches' warm-up, and the limits that start at second 60 were not evaluated.

| Code | Load phase | Successful gets, scans, writes | p99 of gets, scans, writes (ms) | Failed gets/s, last 10 s | Nodes' cores | Nodes' CPU for a successful request | Disk reads/s | Written MB/s | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 70adfe1 | 31 s | 59.9%, 12.4%, 96.6% | 11,010, 14,025, 2,179 | 64,000 | 17.7 | 96 µs | | | |
| b1bb56ac | 50 s | 66.4%, 33.2%, 100% | 196, 262, 218 | 58,000 | 11.1 | 55 µs | 44,000 | 368 | 0.06 |
| 70adfe1 | 31 s | 60.8%, 7.5%, 99.1% | 9,961, 13,500, 1,040 | 67,000 | 17.2 | 92 µs | | | |
| b1bb56ac | 56 s | 89.7%, 78.6%, 100% | 175, 247, 218 | 7,000 | 10.5 | 40 µs | 89,000 | 160 | 0.02 |
| 70adfe1 | 40 s | 59.9%, 10.3%, 95.9% | 8,716, 11,862, 1,745 | 59,000 | 17.3 | 94 µs | | | |
| b1bb56ac | 57 s | 87.0%, 72.1%, 100% | 196, 266, 218 | 11,000 | 10.6 | 42 µs | 82,000 | 160 | 0.03 |

70adfe1 reports no disk or steal figures. Its generator was behind schedule in every run, which may inflate its latencies.

b1bb56ac met the write limits, but it still throttled reads at second 40, so these runs do not show that it sustains 0.4. Its first run wrote 2.3 times as much to disk as the other two and completed about half as many disk reads; the cause was not investigated.
