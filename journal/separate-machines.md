# Throughput on separate machines

## Problem

One machine hides the network. The targets for at most 256 cores are multiple 4 with 256 B values, 70% of
what the sequencer's link allows with 1 KiB values, reads that scale at 80% of linear from 4 to 32 nodes,
and a cold restart of 500 processes. **The first runs missed all four.** The last section has the
second round, which met the target for 1 KiB values. No run had a violation.

## Hardware and caveats

AMD EPYC virtual machines with 8 cores and 32 GiB; each of the 4 bucket stripes has 4 cores and keeps its
objects on tmpfs, with the `reference` profile. There are 2 sequencers and 2 replicas.

- Traffic goes through user-space tunnels, with a round trip of 4-5 ms. They took 30-70% of a busy
  machine's CPU. The figures below give the machine's cores, then logkv's share in parentheses.
- The hosts are shared, also with this test's other clusters. Some machines lost 20% of their time to
  steal, and processors differ by up to a factor of 2.
- Each figure is one run of 24-50 s, not 10 minutes. The commit is 0400d41 unless it says otherwise.

## The peak mix with 256 B values

| Multiple | Nodes, generators | Success: writes, gets | Write p50 / p99, ms | Get p50 / p99, ms | Sequencer cores; MB/s out | Cores of a node | Cores of a generator |
|---|---|---|---|---|---|---|---|
| 1 | 9, 4 | 100%, 100% | 210 / 307 | 15 / 132 | 3.4 (1.1); 151 | 2.2-3.6 (1.2-2.4) | 3.0-3.8 |
| 1.5 | 20, 8 | 100%, 100% | 287 / 651 | 69 / 389 | 3.4 (1.3); 233 | 2.4-4.1 (1.1-2.5) | 2.8-4.5 |
| 2 | 20, 8 | 97.8%, 97.8% | 1,458 / 10,420 | 717 / 10,420 | took over | 2.3-3.9 (1.3-2.7) | 4.2-5.2 |
| 2, after the recovery fixes | 20, 8 | 88.8%, 99.7% | 745 / 6,324 | 201 / 10,617 | took over | 2.7-3.9 (1.4-2.4) | 3.2-4.2 |
| 4 | 20, 8 | 59%, 92% | 5,145 / 14,877 | 1,212 / 12,648 | 4.2 (2.3); 476 | 2.7-4.8 (1.7-3.3) | 4.9-6.3 |

**Multiple 1.5 is the highest that holds the success ratio, and no multiple meets the latency limits.** A
third run at 2 collapsed and gave no report. At 1.5, scans had a p99 of 389 ms, as-of gets 371 ms and watch
delivery 651 ms. Bucket machines used 0.5-2.0 cores.

No machine's cores were exhausted. The likely bottleneck is the sequencer's tunnel: barriers and heartbeats
wait behind the feed and the uploads. Get p50 rises with that traffic although the nodes are half idle,
and in each run at multiple 2 the standby heard nothing for 400 ms and deposed a healthy sequencer. The
queue itself was not measured.

## 1 KiB writes

With 8 or 9 nodes and 5 generators; the overloaded runs had no standby.

| Offered/s | Acknowledged/s | p50 / p99, ms | Sequencer cores | MB/s out |
|---|---|---|---|---|
| 80,000 | 80,000 | 228 / 639 | 3.1 (1.0) | 303 |
| 100,000 | 100,000 | 221 / 494 | 2.9 (0.9) | 375 |
| 150,000 | 89,000 | 3,424 / 7,569 | 3.3 (1.2) | 354 |
| 200,000 | 96,000 | 3,981 / 14,025 | 3.6 (1.6) | 382 |
| 300,000 | 75,000 | 5,341 / 14,746 | 3.8 (1.9) | 340 |

The sequencer sends 3.75 KB for each write: to two replicas and to the bucket. A machine that only sends
reaches about 840 MB/s, which would allow 224,000 writes/s, so 100,000 is **45%**. The sequencer also
receives each write, and its output levelled at 340-380 MB/s. The link's limit in both directions at once
was not measured.

## Read scaling

A node is one process with one thread, two to a machine, so that the tunnel has other cores. Eight
generators raised the rate of latest gets in steps of 5 s, over 200,000 keys of 40,000 skewed tenants.

| Nodes | Highest step with 99.9% success, gets/s | p50 / p99, ms | Share of linear |
|---|---|---|---|
| 4 | 760,000 (the last step) | 65 / 1,130 | 100% |
| 8 | 1,000,000 | 16 / 122 | 66% |
| 16 | 1,600,000 | 62 / 1,221 | 53% |
| 32 | 800,000 (1,280,000 had 99.7%) | 61 / 1,319 | 13% |

At 32 nodes the goodput peaked at 2.8 million gets/s, with nodes about 60% busy and the generators at 5-6 of
8 cores and seconds late. Each generator thread has a connection to each node, so batches shrink as nodes
are added. A hot shard also gets another replica only at 250,000 requests/s for each, which is more than
these nodes serve. Neither cause was isolated. Past its limit every size collapsed instead of levelling.

A first attempt on machines with one core failed at 20,000 gets/s for each node, starting with cold row
caches. The tunnel and steal left logkv under half of the core.

## Cold restart

| Processes | Bucket (`single-prefix`) | Outcome |
|---|---|---|
| 500 on 20 machines | One machine | Failed before the restart: 10 epochs in 40 s, and the load phase wrote about 4% of its keys in a minute |
| 99 on 9 machines | One machine | No recovery within 60 s of the restart. Prefetches took 518 MB/s out of the bucket's machine, segment uploads timed out, and there were 8 epochs |
| 500 on 20 machines, after the recovery fixes | Four stripes | Failed before the restart: the load phase wrote 14% of its keys in 3 minutes. Each of 18 successive epochs ended after 9 s because a segment upload did not finish, while the sequencer sent about 50 MB/s and used under 2 cores. The cause was not found |

The limits on recovery time and bucket requests were therefore not evaluated.

## Second round

After [sequencer-link.md](sequencer-link.md), with `--max-message-rate 5000` in the runs with writes. [cold-restart.md](cold-restart.md) has the restarts. Sequencers have
8 cores, and generators and 6 stripes have 4. Each figure is one run of 20-30 s. The active sequencer ran on the better of two machines; the other
lost up to 1.4 cores to steal.

A machine carries only 23,000-46,000 small packets a second each way, which probably limited the first round: each generator thread
sent to each node every millisecond. The generators now use `--tick 3ms` or `5ms`, which the latencies include. With such a tick a thread
could send only about 512 requests in each, which spoiled two read runs and may have affected the first run at multiple 3; the limit now grows with the tick.

| Multiple, 256 B | Nodes × cores | Success: writes, gets | Write p50 / p99, ms | Get p50 / p99, ms | Sequencer cores; MB/s out | Cores of a node | Of a generator |
|---|---|---|---|---|---|---|---|
| 2 | 14 × 8 | 100%, 100% | 221 / 395 | 24 / 266 | 2.3 (1.1); 297 | 3.4-5.5 (2.0-3.6) | 1.0-2.2 |
| 3 | 24 × 4 | 95.8%, 95.8% | 232 / 778 | 30 / 754 | 2.8 (1.2); 425 | 2.4-3.1 (1.3-1.8) | 0.8-2.4 |
| 3 | 14 × 8 | 95.9%, 95.8% | 232 / 852 | 32 / 375 | 2.8 (1.3); 424 | 3.7-5.6 (2.2-3.6) | 0.8-2.3 |
| 4 | 14 × 8 | 91.9%, 93.4% | 340 / 2,023 | 73 / 1,040 | 3.5 (1.7); 592 | 3.7-6.2 (2.3-4.2) | 1.1-2.4 |

At multiple 3 the failures are those of the largest tenants, whose 115,000 requests/s share one pipeline. Its goodput fell to almost 0
although its node had idle cores, and the cause was not found. At 4 the sequencer's link is also near its limit, and the tail reached
its bound. That run was interrupted before its last replays, so some of its histories are incomplete.

| 1 KiB writes/s, 16 nodes | Success | p50 / p99, ms | MB/s out |
|---|---|---|---|
| 100,000 | 100% | 207 / 240 | 355 |
| 120,000 | 100% | 209 / 241 | 430 |
| 140,000 | 100% | 215 / 387 | 502 |
| 160,000 | 100% | 289 / 1,065 | 605 |
| 180,000 | 100% | 295 / 655 | 675 |
| 200,000 | 84.9% | 1,278 / 3,391 | 586 |

Each step lasts 5 s. 180,000 is 80% of the 224,000 that 840 MB/s would allow; this machine sent 707 MB/s in a test with plain sockets.

Read scaling used one single-threaded node on each machine, 100 B values, equal tenants and steps of 4 s:

| Nodes | Highest step with 99.9% success, gets/s | p50 / p99, ms | Share of linear | Highest goodput |
|---|---|---|---|---|
| 4 | 1.6 million (the last step) | 16 / 116 | 100% | 1.6 million |
| 8 | 2.8 million | 24 / 664 | 88% | 3.2 million |
| 16 | 5.6 million | 43 / 758 | 88% | 5.9 million |
| 32 | 6.4 million (8.0 million had 99.87%) | 25 / 155 | 50% | 10.7 million |

The first row is a lower bound, so the shares are upper bounds. At 32 nodes the busiest node threads are saturated while others are
not: machines differ in speed, shards are spread evenly, and each node has 52 pipelines instead of 6, so its batches are smaller.
With skewed tenants, the largest one's 5% of the reads would stay on one replica.

`logkv verify` read each layer one chunk after another, and gave no verdict in 70 s on a striped store after 30 s at multiple 1. It now
downloads each run's files in parallel, and took 56 s for a store of the same workload (11.4 GB), on another machine. It reads everything through one link.

## Third round

**The largest tenant's pipeline.** Its goodput had not fallen to 0: the progress lines count by scheduled time, and its requests were
7.5 s late. With the 20 ms target delay in place, multiple 3 on 24 machines with 4 cores still had 91.7% success, and that tenant 32%. Its generator was 30%
busy and received 43-70 MB/s on one connection, while its backlog stood at half the timeout. A client now opens up to four pipelines to a node,
one more after every three ticks at which it was blocked although the node answered. At multiple 4 on 14 machines with 8 cores, that tenant's 114,000 gets/s then all succeeded. The
machines and the tick (5 ms) changed too, so this is not the change's own gain. Sending the excess to the other replica was rejected, since its row cache is cold for that tenant.

With the default message rate, multiples 1, 2 and 3 have 100% success on those machines, with get p99s of 133, 198 and 328 ms. At 4, two runs had 86% and 75% of
their writes accepted: the sequencer sent 563 and 511 MB/s, commits took about a second, and the tail reached its bound. In the first, a fifth of the uploads were hedged.

**Read scaling.** The earlier 50% was not reproduced: 32 nodes now serve 16.0 million gets/s with 100% success, and 19.2 million with 98.9%. The nodes' read path became
cheaper meanwhile, so the steps differ. 4, 8 and 16 nodes pass the last step, 700,000 gets/s each. Over equal steps, a node's process took 0.5-0.6 cores among 4 nodes,
0.4-0.9 among 16 and 0.4-1.1 among 32, and received 1,600, 6,300 and 9,400 packets/s. The busiest of the 32 saturates its one thread while the least busy is at 40%. Generators
used at most 3.0 of 4 cores. The placement does not weigh a node's speed.

## Commit 54ec2a1 against release 0.1.0

The peak mix at multiple 1 with 1 KiB values for 30 s: 14 nodes and 2 sequencers with 8 cores, 6 stripes, 13 or 14 generators, 1 million keys and `--tick 3ms`.
The probe is the p99 of an echo over two hops, which was 10.5 ms on the idle machines. Under load, single nodes lost up to 2.5 cores to steal. Times are in ms.

| Run, in order | Figures of | Success: gets, writes | Get p50 / p99 | Write p50 / p99 | Probe | Sequencer's bytes out per byte in |
|---|---|---|---|---|---|---|
| 54ec2a1 | All generators | 100%, 100% | 6.6 / 32.8 | 232 / 457 | 43 | 1.14 |
| a88f8ca | One of 13 | 71.5%, 48.1% | 582 / 3,473 | 3,703 / 6,226 | 260 | 2.55 |
| 54ec2a1 | | The load phase took 26 s, and missed the start time | | | | |
| a88f8ca | One of 13 | 83.1%, 57.8% | 565 / 4,424 | 3,572 / 6,390 | 75 | 2.58 |
| 54ec2a1 | One of 13 | 100%, 100% | 8.3 / 124 | 274 / 2,605 | Lost | 1.27 |
| a88f8ca | One of 13 | 100%, 72.2% | 80 / 436 | 3,424 / 5,243 | Lost | 2.62 |

The one generator is the first, which under a88f8ca has the whole largest tenant. So those rows are probably worse than that release's totals.

**The limits of 30 ms for gets, 300 ms for writes and 330 ms for watch delivery (461) are missed.** The first run had no violation. Its get p99 was below the
probe's, and 24-35 ms in 28 of 30 seconds. Its write p99 was below 300 ms in about half of the seconds. The cause of the slow writes was not found in either run.

The load phase took 9 to 14 s in five other runs, against 2.5 s with 256 B values before. The new pacing of imports is a suspect.

### What failed

- Four runs with faults never started, because `--start-time` left too little time for the load phase. `--rendezvous` avoids that.
- The reports of the later runs were not copied before the machines were released: eight faults, multiples 2 and 4, a hot tenant, and two more pairs of the runs above.
  There are no client figures for them, and no verdict on violations. The run of 5 minutes, the sudden peak and read scaling were not run.
