# Where the time goes in the peak mix

```sh
python3 tools/profile_benchmark.py target/release/logkv --workload workloads/peak.toml --multiple 1.5 --duration 100s
```

That is 180,000 writes and 900,000 reads a second, with 50,000 watches and 40,000 tenants. **The size is below the target's:** one virtual machine with 32 AMD EPYC cores, the largest available, ran three nodes, two sequencers,
the bucket's stand-in and the generator, with 5 million keys in memory. The code is 96094fa4 with the fix of [BP10](bugs/BP10-size-measurement-delays-reads.md). The table is the better of its two runs. The other had 0.2 cores of steal time,
and p99 latencies of 21.5 ms for gets and 375 ms for writes. Neither had a failure or a violation. The profiler's own load is included.

The job is a stream of single requests, so its phases are their stages, and its tail is their slowest 1%. The threads' figures are for the 90% of the seconds with the lowest get p99.

| | Get | Write | Throughput |
|---|---|---|---|
| Limit (estimates, counted below) | 0.6 ms; p99 1.1 ms | 150 ms; p99 199 ms | Multiple 7 |
| Half of the requests | 1.5 ms | 214 ms | |
| 90% | 2.8 ms | 237 ms | |
| 99% | 9.8 ms | 268 ms | |
| The last | 249 ms | 442 ms | |
| Against the limit | 2.5 times; p99 9 times | 1.4 times; p99 1.3 times | 1.5 has no failure and 2 has 1%: a fifth of the limit |
| Stages of the fastest 90%, mean | 1.1 ms: 0.9 outside the handler, 0.1 forwarding | 211 ms: 209 waiting for the commit | |
| Stages of the slowest 1%, mean | 12.9 ms: 5.3 outside the handler, 4.4 forwarding, 3.0 waiting for a snapshot, 0.1 reading | 276 ms: 274 waiting for the commit | |
| Threads | The nodes' 15 request threads: 53% computing, 11% in the network stack, 1% in files, 4% waking others, 1% waiting for a core, 29% waiting for requests | The sequencers' threads: 0.9 cores computing, 0.2 in the network stack, 0.2 waking others, and 1.6 threads waiting for a core. The stand-in: 1.1 cores, 70% of it sockets and files, and 2.3 threads waiting | 23.3 of 32 cores run: nodes 14.8, generator 6.1, sequencers 1.3, stand-in 1.1. No disk is used |
| Why the last were last | Waiting for others. Reading takes no time, and the slow seconds have the same steal time. The request threads are busier then (11.9 cores against 10.4), and so are the size measurements (0.8 against 0.1) | The slowest of the uploads before it, and the threads' wait for a core | The threads without a reserved core: 7.5 run and 14.7 wait for a core, while a third of the reserved cores' time is idle |

The stages are from 12 HTTP connections beside the load, half of them for each operation, whose tenants are otherwise idle. *Outside the handler* is the socket, the wait for a request thread, and the Python client.

## The limits

- **Get.** The generator's tick adds 0.5 ms on average and at most 1 ms, and a round trip on loopback about 0.1 ms.
- **Write.** One PUT of the stand-in takes 100 to 200 ms, uniformly. A segment's 1.25 MiB add 15 ms. It also waits for the segments before it, which start 7 ms apart, and the median of the slowest of those is 174 ms. So this design's median cannot be below about 190 ms.
- **Throughput.** Valkey 9.1 serves a pipelined value of 1 KiB in 1.5 µs on this kind of machine. Multiple 1 reads 942,000 values a second, each handled by a node and by the generator, and each of its 120,000 writes is handled eight times:
  by the generator twice, a node, the sequencer, two replicas, the bucket and a watch. That is 4.3 cores. It leaves out all indexing, and the misses of a state larger than the processor's caches.

## At other loads

One run each of 96094fa4, without the fix of BP10.

| Multiple | Successful gets | Get p50 / p99, ms | Write p50 / p99, ms | Request threads: running, waiting for a core | The nodes' stream threads: the same |
|---|---|---|---|---|---|
| 1, the peak | All | 1.2 / 4.2 | 202 / 245 | 8.3, 0.3 | 2.1, 1.6 |
| 2 | 98.9% | 29 / 754 | 285 / 971 | 12.8, 1.2 | 4.2, 5.7 |

## What stands in the way

Writes are within twice their limit, and wait for the bucket. The gets' tail is waiting, not work: a barrier, a forwarded read and a tail's lock each need another thread, and most of those queue for the few unreserved cores.
So the next gains are in coordination: no lock that a read needs should be held by a thread of low priority, and the stream threads should get the reserved cores' idle time. The throughput needs less work for each request,
whose profile is flat ([cpu-per-request.md](cpu-per-request.md)).

In most runs the first second had a get p99 of 50 to 400 ms, in release 0.4 too. The load starts abruptly there, and so does the profiler. The two were not separated.
