# Throughput on separate machines

## Problem

One machine hides the network. The targets for at most 256 cores are multiple 4 with 256 B values, 70% of
what the sequencer's link allows with 1 KiB values, reads that scale at 80% of linear from 4 to 32 nodes,
and a cold restart of 500 processes. **All four were missed.** No run had a violation.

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
