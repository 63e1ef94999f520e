# Measuring the state on disk

The [layout of the current state](state-layout.md) is judged by disk reads, written bytes and space, and `logkv bench` reported none of them.

## Sources

| Figure | Chosen | Rejected |
|---|---|---|
| Read count | The device's statistics. They include other processes, so the report has the device's and the nodes' bytes side by side | `syscr` in `/proc/PID/io` omits io_uring. The node's metric is part of the code under test, and a peer has none. A control group needs root |
| Bytes read and written | `/proc/PID/io` | The device's writes include the bucket and compilers |
| Space | Allocated blocks of the cache directories | The status has only the occupied part of the cache file |
| Live bytes | The workload's expected size after the load. The mix's deletes make the true size up to 5% smaller | The status has the size of the newest images, which lags. An exact figure needs each key's size in the verifier |
| Cost of an operation | Phases with one operation each | The kernel cannot attribute a read to a request |

The cache file keeps its blocks, and history fills its free part. So the space is what a node took, and an upper bound of what it needs.
To show that less suffices, lower `--cache-size`.

## Cross-check

One run of `disk_operations` with `--keys 500000 --multiple 0.25`, on a development build with release 0.3's layout, on a busy machine. The
memory was not scaled, so it was 40% of the live data. A separate script read the counters before and after the run.

| | The nodes' metrics | `/proc/diskstats`, `/proc/PID/io`, `du` | The report |
|---|---|---|---|
| Reads | 275,222 | 279,189 | 3,484/s, or 278,700 |
| Bytes read | 1,855 MB | 1,856 MB | 22.1 MiB/s, or 1,854 MB |
| Bytes written | 1,293 MB | 1,294 MB | 15.4 MiB/s, or 1,292 MB |
| Space | 2,936 MB | 3,038 MB | 2.83 for a live byte, or 3,034 MB |

A get of the mix took 0.51 reads and a uniform one 0.87. A scan took 1.1 after the load, and 5.7 after half as many uniform overwrites as keys.

## Kvrocks

It runs under logkv's generator, so keys, skew and arrival times cannot differ. Two choices favor it: it has no write-ahead log, and its
scans return no values, because `SCAN` has none and an `MGET` would repeat its reads. One harms it: the preloaded library that adds `O_DIRECT`
makes readahead synchronous. With 300,000 keys and 48 MiB, a uniform get took 0.94 device reads, so the page cache is bypassed, and a uniform
scan of 20 rows took 5.0, after a tenth as many overwrites as keys.

Both stores exceed their configured memory. In these small runs Kvrocks had 354 MiB resident, and six logkv nodes had 2.1 GiB for their 216 MiB.
