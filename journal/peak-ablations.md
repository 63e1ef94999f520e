# Which mechanisms the peak mix needs

## The problem

Multiple 2 does not fit on 32 cores, and several mechanisms had never been measured alone. New virtual machines differ by more than most changes do, so cheap
switches were set every second within one run, in all combinations. Each such figure is the median of 32 seconds. The others are one run each. *Warm* means that
a script touched the machine's free memory first.

## Mechanisms

| Mechanism | Load | With | Without | Decision |
|---|---|---|---|---|
| Prefaulting | Multiple 1, 2 million keys, 15 s on unused memory | Get p99 15 ms | 2,470 ms, and 1.1% failed | Kept |
| Core lending | 500,000 writes/s for 12 s, warm | Write p50 / p99 209 / 406 ms | 647 / 1,800 ms, and rising | Kept |
| Wake coalescing | 500 nodes, 59,000 requests/s for 10 s | Get p50 / p99 60 / 253 ms; 18.8 cores | 266 / 561 ms; 22.8 | Kept |
| Read horizons | Multiple 1.5 for 25 s, warm | Get p50 / p99 1.4 / 4.2 ms; 13.7 cores in nodes | 1.9 / 16 ms; 15.7 | Kept |
| 220 MB/s for a tenant's replays | Multiple 1.5, switched | p99: get 5.5 ms, delivery 19.7 ms | 5.4 and 20.5 ms, and 0.5 cores more | Removed. The replay then ran at 504 MB/s |

## What gained nothing

At multiple 1.5, switched. The request threads took 9.7 to 9.8 cores in each case.

| Change | Get p99 without and with it, ms | Notes |
|---|---|---|
| Serving a batch in the task that decodes it | 5.7, 5.2 | The expected saving of CPU time did not appear |
| 24 interleaved reads instead of 8 | 5.7, 5.3 | |
| The client prefetches a response batch | 5.4, 5.4 | |
| Other threads share the sequencers' core | 4.8, 6.3 | |

With four request cores per node, multiple 2 kept nearly every core over 80% busy, and its best seconds had a get p99 of 7 ms. A trial of spinning threads overloaded its machine, and showed nothing.

## Where multiple 2 goes

A warm run of 70 s had no failure, and a get p99 of 54 ms. It took 27 of 32 cores.

| Threads | Cores | Largest parts |
|---|---|---|
| Nodes' request threads | 11.6 of 15 | Scans 2.7, sockets and HTTP/2 2.7, decoding and writes 1.9, gets from the tail or layers 1.4, row cache 0.9 |
| Generator threads | 6.5 of 8 | Sockets and HTTP/2 1.7, responses 1.5, requests 1.2, the model 0.9 |
| All others | 8.5 | The stand-in 1.4, the generator's streams 0.9, appending 0.8, transfers 0.8, the sequencer 1.0, compaction and replay 0.6, purging 0.5 |

## Against release 0.1.0

Runs of 25 s on one machine, in this order. Only the first was not warm.

| Version | Multiple | Gets that succeeded | p99, ms: get, write, delivery after the acknowledgement | Cores: nodes, generator |
|---|---|---|---|---|
| New | 2 | 78.7% | 3,560, 3,240, 9,700 | 17.0, 8.2 |
| 0.1.0 | 2 | 100% | 381, 709, 219 | 16.5, 8.2 |
| New | 2 | 91.1% | 3,750, 3,160, 7,370 | 16.6, 9.3 |
| 0.1.0 | 2 | 100% | 403, 610, 55 | 15.8, 7.2 |
| 0.1.0 | 1.5 | 100% | 8.8, 250, 20 | 13.5, 5.8 |
| New | 1.5 | 100% | 4.2, 234, 20.5 | 13.7, 6.1 |
| 0.1.0 | 2 | 100% | 85, 418, 93 | 16.0, 7.6 |
| New, for 10 minutes | 2 | 97.8% | 4,950, 5,210, 3,870 | 17.4, 8.7 |

The last run stopped at the benchmark's memory reserve after about 2.5 minutes, with 54 GiB in the nodes and 50 on tmpfs. Its generator threads were 99% busy.

The cause of the new version's worse overload is not known. The further pipelines that a blocked client opens appear to amplify it, though 0.1.0 opens them too. Warm runs of 18 s at multiple 2 on one machine:

| Variant | Gets that succeeded | Get p50 / p99, ms | Generator's cores |
|---|---|---|---|
| Up to four pipelines, two runs | 89.6%, 92.5% | 371 / 3,470; 58 / 3,540 | 8.7, 8.4 |
| The same without `TCP_NOTSENT_LOWAT` | 93.8% | 340 / 2,200 | 8.6 |
| One pipeline | 100% | 2.1 / 127 | 7.3 |

A client therefore opens further pipelines only to a node across a network (7d08471). That ended the failures, but **the new version is still slower at multiple 2**. Alternating runs of 30 s on one
new machine, in this order:

| Version | Gets that succeeded | p99, ms: get, write, delivery after the acknowledgement | Notes |
|---|---|---|---|
| 0.1.0 | 95.4% | 1,278, 2,277, 561 | The first use of the machine's memory |
| 7d08471 | 100% | 72, 317, 151 | |
| 0.1.0 | 100% | 28, 317, 39 | |
| 7d08471 | 99.97% | 8,913, 3,129, 2,818 | Not explained |
| 0.1.0 | 100% | 15, 259, 27 | |
| 7d08471 | 100% | 67, 354, 76 | |

The host counted 1,004 s of CPU time for the second row, against 964 and 938 for 0.1.0. Near saturation, 4-7% more could explain the p99. A profile then found the allocator's purging ([memory-tier.md](memory-tier.md#the-cause-free-extents-never-merged)).

## After the allocator's fix

Multiple 1.5 for 120 s, alternating with release 0.1.0. The first machine was new and its host was busy at times. The second was warm, and its commit
no longer [retries refusals](overload.md#retrying-refusals-sustains-an-overload).

| Version | Runs that passed | Get p99, ms | Notes |
|---|---|---|---|
| 0.1.0 | 1 of 3 | 24, 2.8, 954 | 99.6% of the gets succeeded in the last |
| f3467e9 | 0 of 3 | 582, 5.1, 11,600 | 85% in the last, which stopped early |
| 0.1.0, second machine | 3 of 3 | 4.2, 3.1, 3.1 | |
| cb3efa7 | 3 of 3 | 3.1, 3.1, 3.3 | |

| On the second machine | 0.1.0 | cb3efa7 |
|---|---|---|
| Get p50; p99.9, ms | 1.6; 9-12 | 1.3; 16-23 |
| Write p99, ms | 225-227 | 230-233 |
| Delivery after the acknowledgement, p99, ms | 14.2-15.4 | 13.3-14.7 |
| Replay, MiB/s | 170-174 | 331-362 |
| CPU seconds of the host | 2,970-3,000 | 2,990-3,035 |

Multiple 2 ran once for 130 s without a failure, with p99 latencies of 40 ms for gets and 416 ms for writes. The [shared cores](core-placement.md#priorities-on-the-shared-cores) limit it.
