# What the fixes of release 0.5 cost

## The final code

Release builds, on a 32-core AMD EPYC virtual machine that ran nothing else. Three runs each, alternately. Nothing was tuned, and no run had a violation.

| `peak.toml --multiple 1.5 --duration 120s` | 0.4 | a5cc55a4 |
|---|---|---|
| Steal time, cores | 0.93, 1.11, 0.01 | 0.05, 0.01, 0.01 |
| Limits missed, of 33 | 15, 14, 3 | 8, 8, 8 |
| Get p99, ms | 313, 196, 5.8 | 13.9, 14.2, 10.7 |
| Write p99, ms | 979, 1,130, 245 | 303, 285, 285 |
| Nodes' CPU per request, µs | 14.2, 13.9, 13.5 | 14.1, 13.8, 13.6 |
| Sequencers' CPU per request, µs | 1.25, 1.19, 1.17 | 1.26, 1.26, 1.24 |
| S3 requests, $ a month | 4,040, 3,977, 3,820 | 5,060, 5,070, 5,066 |

Only one run of 0.4 had a quiet host. Against it, a get's p99 has doubled, a write's is 40 to 58 ms higher, and the requests to S3 cost 33% more. The cause of the gets' increase was not traced.
In runs of 50 s with at most 0.02 cores of steal time, 0.4 had 7.8 and 256 ms, and 3b583c92 had 12.5 and 299 ms.

| `disk/state_on_disk.toml --multiple 0.25 --duration 100s -- --cache-dir DIR` | 0.4 | 6205885b |
|---|---|---|
| Steal time, cores | 0.04, 0.02, 0.02 | 0.02, 1.18, 2.34 |
| Limits missed, of 29 | 0, 3, 0 | 2, 2, 10 |
| Get p99 after 60 s, ms | Under 5, 9.9, under 5 | 8.6, 7.0, 123 |
| Successful gets of the whole run | 97.9%, 94.3%, 98.6% | 98.8%, 98.7%, 94.8% |
| Write p99, ms | 218, 216, 215 | 229, 233, 245 |
| Nodes' CPU per request after 60 s, µs | 43.5, 38.2, 36.8 | 41.1, 44.8, 53.8 |
| S3 requests, $ a month | 2,624, 2,619, 2,560 | 4,125, 3,998, 4,026 |

The last run lost 5.8 cores to steal time after its first minute, and then failed 9% of its gets. Both releases fail reads in that minute.

## Earlier commits

`logkv bench --workload workloads/peak.toml --multiple 1.5 --duration 120s`, with release builds, on a 32-core AMD EPYC virtual machine that ran nothing else.
Three runs each of 63423c1d (0.4) and 9b7143c5, alternately. Nothing was tuned. No run had a violation, and each missed limits on latency.

| | 0.4 | 9b7143c5 |
|---|---|---|
| Steal time, cores | 2.59, 0.67, 0.02 | 1.38, 1.49, 0.03 |
| Get p99, ms | 819, 48, 9.2 | 76, 155, 11.3 |
| Write p99, ms | 1,024, 391, 264 | 391, 758, 289 |
| Throttled writes | 3.2%, none, none | None, 0.05%, none |
| Nodes' CPU per request, µs | 15.6, 13.7, 13.7 | 15.2, 15.0, 14.0 |
| Sequencers' CPU per request, µs | 1.30, 1.19, 1.23 | 1.37, 1.34, 1.30 |
| S3 requests, $ a month | 4,138, 3,928, 3,823 | 5,081, 5,058, 5,053 |

The host was busy during the first four runs, so only the last pair compares the releases: 2 ms more for a get's p99, 25 ms more for a write's, and 2% more CPU time in the nodes. That is one run each.
The bill is about 30% higher in all, which fits the listings of the [check of the log](log-checks.md).

An earlier series, of 353ef5ab, had a get p99 of 32, 138 and 90 ms, against 387, 6.8 and 7.2. The cause was the measurement of tenants' sizes ([BP10](bugs/BP10-size-measurement-delays-reads.md)).

### The state on disk

`logkv bench --workload workloads/disk/state_on_disk.toml --multiple 0.25 --duration 100s -- --cache-dir DIR`, on the same kind of machine, with at most 0.02 cores of steal time.
Three runs each of 63423c1d and 26f06ec8, alternately. The limits on reads start after 60 s, so they cover only 40 s. No run had a violation.

| | 0.4 | 26f06ec8 |
|---|---|---|
| Limits missed, of 29 | 0, 2, 0 | 3, 0, 2 |
| Get p99 after 60 s, ms | Under 5, 7.5, under 5 | 8.0, under 5, 6.3 |
| Successful gets of the whole run | 99.1%, 99.6%, 99.3% | 99.6%, 95.1%, 96.8% |
| Write p99, ms | 215, 216, 215 | 231, 231, 234 |
| Nodes' CPU per request after 60 s, µs | 40.2, 41.4, 40.5 | 43.4, 41.9, 40.4 |
| S3 requests, $ a month | 2,582, 2,605, 2,597 | 4,129, 4,149, 4,131 |

Writes take 17 ms more at p99, and the requests to S3 cost 59% more. Every run met the limits on success after its first minute. Within that minute, two runs of 26f06ec8 failed more reads than any of 0.4, and the cause was not traced.
