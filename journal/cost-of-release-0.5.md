# What the fixes of release 0.5 cost

`logkv bench --workload workloads/peak.toml --multiple 1.5 --duration 120s`, with release builds, on a 32-core AMD EPYC machine that ran nothing else.
Three runs each of 63423c1d (0.4) and 353ef5ab, alternately. Nothing was tuned. No run had a violation, and each missed limits on latency.

| | 0.4 | 353ef5ab |
|---|---|---|
| Get p99, ms | 387, 6.8, 7.2 | 32, 138, 90 |
| Write p99, ms | 1,065, 253, 256 | 322, 401, 330 |
| Runs with failed or throttled requests in their report | The first: 0.6% | The second: 10,420 of about 21.6 million writes, and some reads |
| Nodes' CPU per request, µs | 14.5, 13.7, 13.6 | 13.8, 14.3, 14.1 |
| Sequencers' CPU per request, µs | -, 1.19, 1.18 | 1.25, 1.25, 1.24 |
| S3 requests, $ a month | 3,979, 3,829, 3,841 | 5,033, 5,141, 5,138 |

Against the two undisturbed runs of 0.4, the get p99 is 5 to 20 times as high, and the write p99 65 to 150 ms higher. The cause was the measurement of
tenants' sizes ([BP10](bugs/BP10-size-measurement-delays-reads.md)). The higher bill fits the listings of the [check of the log](log-checks.md).

`disk/state_on_disk.toml` was not measured.
