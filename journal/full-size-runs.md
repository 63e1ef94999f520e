# Runs at full size

`benchmarks/machines/` ran `workloads/full_size/faults.toml` on the layout `full_size.toml` ([method](../docs/benchmark-programs.md#separate-machines)), with link-time optimization except in run 11 and in the generators of runs 1, 3, 5 and 9. Each figure is one run.
Runs 1 to 5 cost 182 core-hours, runs 6 to 10 cost 96, and run 11 cost 46. Traffic goes through tunnels that use the machines' cores, and processors differ by up to a factor of 2. The data is 40 million keys, a fiftieth of the real number. No run had a violation.

**The cluster serves 1.5 times the peak with 99.99% success, and loses a zone without a failed request.** In [run 11](#run-11-the-multiples-on-warm-nodes), twice the peak has 97% success, a kill costs 7 s, and a restart with empty disks 52 s.
The write p99 misses its limit, and a request still takes 52 µs.

## Where the time goes

Run 11 at the peak: the latencies are of seconds 20 to 79, and the rest of seconds 40 to 79. No request failed.

| | Get | Write |
|---|---|---|
| Limit, estimated | 4 ms; p99 9 ms: an idle round trip and the generator's tick | 195 ms; p99 235 ms: PUTs that commit in order, and two hops |
| Half; 90%; 99%; the last | 11; 25; 79; 1,294 ms | 244; 311; 758; 4,456 ms |
| The control | 12; 59; 218; 856 ms | |
| Stages of the fastest 90% of the HTTP probes, most of which are forwarded | 23 ms: 7.5 outside the handler, 14 forwarding, 1.6 for the snapshot | 241 ms: 232 for the commit |
| Stages of the slowest 1% | 412 ms: 49 outside, 307 forwarding, 28 for the snapshot | 718 ms: 655 for the commit |
| Why the last were last | A slower machine: one node lost 4.7 of its 8 cores to steal time, and had 94% of the control's slowest 1% | The same node had 5 of the 14 slowest probes. The others were not traced |

| The nodes' 96 cores | Cores | Threads waiting for a core | Other resources | Use |
|---|---|---|---|---|
| logkv, or 52 µs for each request | 37.1 | 53.0 | Disk reads | 203,000/s |
| Of those: request threads | 22.1 | 26.3 | Disk writes | 2,590 MB/s |
| Streams | 5.7 | 10.6 | The bucket receives; sends, for 139 MB/s of log | 1,659; 1,757 MB/s |
| Background; disk; transfers | 3.4; 1.8; 2.0 | 5.5; 3.8; 3.5 | The sequencer: cores; in and out; packets | 1.7; 137 and 156 MB/s; 31,000/s |
| Tunnels and the kernel | 18.0 | | A node's packets | 14,000 to 36,000/s |
| Steal time; idle | 10.6; 30.3 | | | |

Batches grow with the load, so a request takes 40 µs at 1.5 times the peak, and 35 at twice. **The bucket receives 12 times the log, against 9 in run 10, and the disks 28% more.** The short retention's images cause much of that, but the rise was not traced.

| After a restart with empty disks, shards with a warm replica | First | Half | 90% | Last |
|---|---|---|---|---|
| Limit, from the links | | | | 13 s |
| Run 11 | 13 s | 21 s | 31 s | 53 s |

## Where the time went in run 10

Commit 8030f947 at the peak, in run 10: the latencies are of seconds 20 to 99, and the rest of seconds 40 to 98. No request failed.

| | Get | Write |
|---|---|---|
| Limit, estimated | 4 ms; p99 9 ms: an idle round trip and the generator's tick | 195 ms; p99 235 ms: PUTs that commit in order, and two hops |
| Half; 90%; 99%; the last | 17; 47; 111; 631 ms | 259; 313; 395; 692 ms |
| The control | 21; 63; 141; 299 ms | |
| Stages of the fastest 90% of the HTTP probes, most of which are forwarded | 44 ms: 11 outside the handler, 28 forwarding, 5.1 for the snapshot | 250 ms: 238 for the commit, of which 217 are from the segment's cut on |
| Stages of the slowest 1% | 226 ms: 36 outside, 171 forwarding, 20 for the snapshot | 405 ms: 340 for the commit |
| Why the last were last | Waiting for cores and for the tunnels. One node had 53% of the control's slowest 1%, and the one with the most steal time 18% | The same node had 60% of the slowest 1% |

| The nodes' 96 cores | Cores | Threads waiting for a core | Other resources | Use |
|---|---|---|---|---|
| logkv, or 55 µs for each request | 39.7 | 54.7 | Disk reads | 209,000/s |
| Of those: request threads | 26.5 | 29.8 | Disk writes | 2,020 MB/s |
| Streams | 5.8 | 10.9 | The bucket receives; sends, for 139 MB/s of log | 1,206; 1,450 MB/s |
| Background; disk; transfers | 3.0; 1.6; 1.8 | 4.1; 4.4; 3.2 | The sequencer: cores; in and out; packets | 1.8; 137 and 154 MB/s; 31,000/s |
| Tunnels and the kernel | 19.5 | | A node's packets | 26,000 to 38,000/s |
| Steal time; idle | 6.5; 30.3 | | | |

So a get costs no more than the control, and the nodes are busy: they need less to do. Two of them were profiled. Of logkv's samples, gets from the tail and the layers had 16%, sleeping and waking with the disk's ring 15%, client sockets 12%, scans 9%,
and transfers with compactions 11%. The binary had frame pointers for that.

| After a restart with empty disks, shards with a warm replica | First | Half | 90% | Last |
|---|---|---|---|---|
| Limit, from the links | | | | 13 s |
| Release 0.5 | | 170 s | 195 s | 210 s |
| Run 2 | 23 s | 49 s | 85 s | 87 s |
| Run 4 | 16 s | 35 s | 52 s | 60 s |
| Run 10 | 14 s | 26 s | 34 s | 42 s |

The times include 3 to 7 s in which the script deleted the old cache. Why the last shards were last was not traced. In run 10, one node's feed lagged by up to 4 s meanwhile.

## Where the time went in run 2

Commit 6c6f1157 at the peak, in run 2: the latencies are of seconds 20 to 99, and the rest of seconds 40 to 98. No request failed.

| | Get | Write |
|---|---|---|
| Limit, estimated | 4 ms; p99 9 ms: an idle round trip and the generator's tick | 195 ms; p99 235 ms: PUTs that commit in order, and two hops |
| Half; 90%; 99%; the last | 23; 60; 162; 1,802 ms | 268; 332; 506; 1,507 ms |
| The control | 21; 54; 120; 276 ms | |
| Release 0.5, on quieter machines | 7.1; 17; 43; 2,376 ms, with a control of 8.3; 20; 46 ms | 322; 379; 545; 922 ms |
| Stages of the fastest 90% of the HTTP probes, most of which are forwarded | 49 ms: 14 outside the handler, 30 forwarding, 4.9 for the snapshot | 258 ms: 244 for the commit |
| Stages of the slowest 1% | 213 ms: 46 outside, 162 forwarding, 4.8 for the snapshot | 542 ms: 514 for the commit |
| Why the last were last | Waiting for cores, in logkv and in the tunnels. One node had 37% of the control's slowest 1% and 27% of the probes' | Not traced |

| The nodes' 96 cores | Cores | Threads waiting for a core | Other resources | Use |
|---|---|---|---|---|
| logkv, or 62 µs for each request | 44.4 | 72.5 | Disk reads | 233,000/s |
| Of those: request threads | 28.9 | 30.8 | Disk writes | 2,000 MB/s |
| Streams | 6.4 | 19.5 | The bucket receives; sends, for 138 MB/s of log | 1,195; 1,372 MB/s |
| Background; disk; transfers | 3.0; 2.9; 1.7 | 6.4; 8.2; 4.5 | The sequencer: cores; in and out; packets | 1.8; 137 and 158 MB/s; 29,000/s |
| Tunnels and the kernel | 20.3 | | A node's packets | 26,000 to 38,000/s |
| Steal time; idle | 2.8; 28.5 | | | |

So a get costs about what the control does, and the nodes are busy: they need less to do, in CPU time and in packets. The retention of 5 minutes makes images due throughout a run, which accounts for an unknown part of the disk writes.

## Run 1: why requests fail without a fault

**Question, written before the run.** Release 0.5 failed 27,225 gets in 150 s without a fault, and 58,259 when a zone returned, and a killed sequencer cost 8 s. Which errors were they?
The guess is that one node's disk refuses reads while the other replicas have capacity. One machine cannot answer this, since its nodes share one disk. Half of the cluster at half of the peak gives each node the same load.

Release 0.5 (ba683ce8) ran `workloads/full_size/faults.toml` for 258 s at multiple 0.5 with 20 million keys, on 6 nodes, 12 stripes and 6 generators. It cost 20 core-hours. No machine was replaced. The nodes lost 0.0 to 0.6 cores each to steal time
before the faults, and up to 1.2 later. There was no violation. By a mistake in the procedure, the active sequencer also got SIGTERM at 187 s, and handed off without a failed request.

| Period | Result |
|---|---|
| 20 to 100 s, without a fault | No failure. `slow_node` was raised twice, for 0.8 and 1 ms, once for 24 s |
| The sequencer is killed | No failure. The get p99 was 2,753, 1,114, 803, 159 and 82 ms in the first five seconds, and 64 to 72 ms before. A generator's machine then lost 2.3 cores for 25 s, so no later second was normal |
| It is paused for 4 s | The same latencies. **5,204 gets failed 4 to 6 s after the pause began** |
| A zone is cut off for 60 s | No failure. **5,236 gets failed 13 to 15 s after its return** |
| The load phase, 21 GB | 226 s. The log stood still twice for 10 s, while the sequencer sent catch-ups at 100 to 190 MB/s |

**Every failure had one cause, `too many reads … are waiting in the node's disk queue`, and each time on one node.** The first wrong guess was the cold rows of the returning zone: the node that refused had never left, and the returning ones served
their first reads 10 s later, without a refusal. In both episodes the kernel's time for a read rose from 0.3-0.6 ms to 2.2-2.5 ms for 3 s, and that for a write tenfold. It stayed at 2.2 ms with about 6 reads in flight, so the host's disk was slow, and not saturated by this node.
The depth controller took the latency for its own queue, and fell from 256 to 16-21. That allows 7,000 to 10,000 reads a second, and the node needed 15,000 to 19,000. After 1.2 s the refusals had `overloaded`, which no client retried, although the other five disks refused nothing.
`slow_node` ended each episode after 2 s.

So the failures did not depend on the faults, which probably also explains those without any. [gray-failures.md](gray-failures.md#remedies-that-cost-more-than-their-faults) has the remedy. A deeper queue might have served these reads too,
but whether the disk had that capacity was not measured, and the depth is what keeps one tenant's reads from delaying another's.

## Run 2: recovery at full size

**Question, written before the run.** With the rebuilt recovery, does the full-size cluster at the peak recover from a restart of all nodes with empty disks within 45 s, without a failed write after 15 s? What do a sequencer's kill and pause, a zone's return and twice the peak cost?
Does a slow disk still fail reads? One machine has neither the disks nor the links for this load, and the targets are stated for 12 nodes.

Commit 6c6f1157. No machine was replaced. The nodes' processors were about 15% slower than those of run 1 in a loop of additions, and lost 0.0 to 0.8 cores each to steal time. The faults had an earlier order, with the restart last.

| Period | Failed gets; writes | Result |
|---|---|---|
| The load phase, 43 GB | | 226 s, without a stop |
| The peak, for 78 s | None | |
| 25 s after the sequencer's kill | 11%; 9% | The successor was active after 1.1 s. **The cluster was not normal again before the next fault** |
| 25 s from a pause of 4 s | 16%; 11% | |
| One disk has 8,000 operations a second | 2%; 2% | The earlier overload had not ended, so this does not test the redirection of reads |
| A zone is cut off for 60 s; the 45 s after its return | 7%; 5%, then 28%; 22% | Eight nodes could not serve the peak |
| Twice the peak | 59%; 57% | |
| 110 s from the restart | 36%; 21% | 22 million failed gets, against 63 million. The feed peaked at 121 MB/s |

Most failures were `the node is overloaded`, or the client's own refusals that follow it. The metrics show these loops:

1. **Withdrawn nodes overload the others.** The backlog made several disks refuse reads for a second, which the first version of [the new signal](gray-failures.md#remedies-that-cost-more-than-their-faults) reported at once. Three nodes became slow 0.3 s after the takeover, and
   about 5,000 watches left each and later returned. From then on there were up to 1.1 new slow nodes a second. That signal was a mistake, and now needs 5 s of refusals on a node that is not overloaded.
2. **A backlog evicts the rows.** A node's heap is about 2,400 MB, and its soft limit 2,684 MB. Within 4 s of the takeover, most nodes' rows fell from about 1,300 MB to 500-900, while the allocated pages still rose. Probably evicted rows free few whole pages, so the eviction continues to its floor.
   That was not confirmed by a profile. The pool of forwarded catch-ups was also full, with 539 MB, after the watches moved.
3. **The disk's depth falls when threads are late.** It fell to 16-65 on most nodes at some time after the takeover, which causes refusals, and so retries.
4. **Placement adds replicas during the overload.** The nodes ended with 14 to 22 each.
5. **Writes wait 10 s for a healthy sequencer.** 412,000 failed with `no sequencer answered within 10s`, many long after any takeover, and watch delivery had a p99 of 25 s. 33 stream threads were waiting for a core, so their low priority is the suspect. It was not traced.

## Runs 3 to 5: the code or the machines

**Question, written before the runs.** Run 2 never returned to normal after the sequencer's kill, on machines that were slower than earlier ones. Does release 0.5 do the same on the same machines as the new code, and do the fixes of its two loops end it?
The restart of all nodes now comes earlier, so that an overload cannot hide it.

Run 5 repeats the question of run 3 with release 0.5, on the machines of run 4.

**The question is still open, since both runs of release 0.5 were spoiled.** In run 3, the nodes lost 29 of their 96 cores to steal time, and 36% of the keys were loaded after 5 minutes, so it was abandoned. In run 5, the load phase took 388 s. One stripe's disk then
took up to 19 s for a write, from second 28 to 64. Three epochs ended, and the cluster had not recovered at the kill, 36 s later: 79% of the gets failed from second 20 to 98.

Run 4 had commit 410e58b7. Its 14 servers were the best of 19 machines in a test of 10 s, and none was replaced later. Even so the nodes lost 5 to 21 cores in all, and up to 2.4 each at the peak, and the control had a median of 25 ms and a p99 of 153 ms.
Nine generators were stopped during their final replays, so 28 of the 64 sampled histories are incomplete.

| Period | Failed gets; writes | Result |
|---|---|---|
| The load phase | | 169 s |
| The peak, for 78 s | 0.1%; 5.5% | The gets were refused by disks. The writes failed while a stripe's disk took 1 to 3 s for a write |
| 30 s after the sequencer's kill | 15%; 8% | **Normal after 24 s**, against the required 4 |
| 35 s from a pause of 4 s | 10%; 19% | Not normal before the next fault |
| From 15 to 63 s after the restart | 32%; 26% | 46% of the gets succeeded after 24 s, 87% after 44 s, and 94% after 64 s. **Never normal**: at 60 s another stripe's disk stalled for 13 s, which ended the epoch |
| One disk has 8,000 operations a second | 7%; 7% | The earlier overload had not ended |
| A zone is cut off for 60 s; the 45 s after its return | 4.5%; 2.6%, then 4.7%; 4.4% | |
| Twice the peak; the 35 s after it | 49%; 44%, then 12%; 8% | |

- New slow nodes fell to at most 0.45 a second, and mostly about 0.1.
- **Evicting rows only from 1.375 margins failed, and was removed.** The rows still fell to about 600 MB, and the heaps crossed the hard limit 55 times, against 13 in run 2. The two changes were not run apart.
- **One stalled stripe stops all writes**, since a segment's name decides its stripe and segments commit in order. The stand-in has no second copy to hedge to. Later runs should keep the log's objects in memory, or test each stripe's disk first.

## The kill on one saturated machine

**A sequencer's kill probably costs more than in release 0.5.** To compare the two on equal hardware, `workloads/disk/state_on_disk.toml` ran alternately at multiple 0.14 with 700,000 keys and `--memory-size=52MiB`, confined to 6 cores, for 28 s
with a kill at 12 s. The new binary had the code of 8b23758a, possibly with the earlier flush of a6541a98, and no link-time optimization. Release 0.5 had that optimization, and other tests used the machine and its disk.

| | Get p50 in the five seconds from the kill, ms | Highest get p99 of a second | Failed gets; writes |
|---|---|---|---|
| 0.5 | 856, 303, 11, 11, 17 | 1.2 s | None |
| New | 967, 449, 168, 13, 6 | 3.6 s | None |
| 0.5 | 934, 274, 26, 15, 8 | 3.4 s | 1.6%; none |
| New | 1,237, 754, 506, 283, 38 | 7.0 s | 2.8%; 1.3% |
| 0.5 | 999, 346, 14, 14, 15 | 2.3 s | 8.1%; none |
| New | 1,073, 602, 196, 266, 27 | 6.6 s | 0.3%; 0.2% |

The backlog took one or two seconds longer to drain in each pair. Some failures of both preceded the kill. The cause is not traced. The guess is that on saturated cores the stream threads fall behind, so that replicas count as lagging,
and their reads move to a replica that lacks those rows. That would be a new feedback loop, and this run is a cheap way to test it.

**That guess was wrong.** With the metrics sampled twice a second, no replica lagged and no read or watch moved. The backlog drained at the disk's depth, which was 16 to 59 in the new code and 22 to 68 in release 0.5, for 10,000 misses a second
on a node against 13,000. So it is the same regression as that of the [gets on a saturated disk](cost-of-release-0.6.md). With the caches on tmpfs and multiple 0.15, the medians of the four seconds from the kill were 848, 44, 10, 34 and
1,171, 428, 104, 135 ms in the new code, and 729, 283, 29, 38 and 774, 56, 13, 26 in release 0.5. Nothing failed, and those two pairs show no order.

## Runs 6 to 9: a node's time, and the kill beside release 0.5

**Questions, written before the runs.** Where does a node's CPU time go on separate machines, by purpose and by thread, and how many packets does a request need? Why does the median write take 268 to 328 ms, where its upload allows 195?
What does a sequencer's kill cost in release 0.5 and in the new code, on the same machines? And how much of the nodes' work is due to the retention of 5 minutes, whose images rewrite the whole state every 21 s, where 90 days need one in 6 days?
One machine has no tunnels and only one disk. Half of the cluster at half of the peak gives each node the same load.

**Run 9's question, written before it.** In run 6 a node's request rate varied between 33,000 and 93,000 a second. Does the client move so many reads away from briefly delayed replicas that each caches the others' rows?
Only the generators change, to a client that stays for a delay which the other replicas have had too.

The layout had 6 nodes, 32 shards, 12 stripes with the log on tmpfs, 6 generators and 20 million keys. The sequencer was killed at 75 s and paused for 4 s at 100 s. The four runs used the same machines and cost 45 core-hours. None was replaced,
and their speeds in a loop of additions differed by 1.6 times. The new code is 3b5b586c, with link-time optimization and frame pointers. No run had a violation. The figures are of seconds 40 to 74, and the latencies are the median second's.

| | Run 6: new | Run 7: release 0.5 | Run 8: new, with 90 days | Run 9: new, with the other client |
|---|---|---|---|---|
| Get p50 and p99; the control's, ms | 12, 57; 14, 80 | 13, 63; 9, 57 | 8, 30; 9, 71 | 10, 58; 10, 145 |
| Write p50 and p99, ms | 241, 306 | 295, 387 | 228, 280 | 234, 307 |
| logkv's cores; µs for a request; steal time | 21.7; 60; 4.0 | 20.8; 58; 1.6 | 20.6; 57; 1.6 | 22.1; 61; 0.7 |
| Threads waiting for a core | 33 | 30 | 22 | 30 |
| Disk reads a second; disk writes; uploads to the bucket, MB/s | 118,000; 906; 547 | 132,000; 986; 587 | 108,000; 716; 325 | 123,000; 1,217; 608 |
| Failed gets from 20 s until the kill | 0 | 13,641 | 0 | 2,088 |
| The kill: normal after; failed gets; failed writes | 4 s; 1,140; 0 | 7 s; 149,774; 11,307 | Not injected | 6 s; 1,023; 2,608 |
| The pause: normal after its start; failed gets; failed writes | 4 s; 0; 0 | 5 s; 5,636; 1,000 | Not injected | 4 s; 0; 0 |

- **The kill is no regression on separate machines.** Release 0.5 needed longer, and failed over a hundred times as many gets. No replica lagged for long, and no watch moved. Two replicas moved within 6 s of the takeover, though ([shared overloads](shared-overloads.md)).
- **The write's 241 ms** are 211 from the cut to the commit, of which the PUTs' order allows 195 and the stand-in adds 6 for the transfer. About 4 are the batch, and the rest equals two round trips of the control. So 268 to 328 ms came from busier nodes and from the stripes' disks.
- **The short retention costs 3 µs of 60, and half of the gets' p99**, in one run each. Its images are not Geyser's load, but the targets are stated with them, so the workload keeps them. The generator's tick of 3 ms adds 2 ms to each latency, and was not varied.
- **A request needs 0.29 packets** between a client and its node. A node exchanges 17,000 a second with clients, 3,100 with the bucket, 2,400 with its peers and 1,700 with the sequencer. The MTU is 60,000.
- **Run 9's guess was wrong, or its remedy was.** The disk reads did not fall, and the slowest gets after the kill took 5.8 s instead of 3.2. The change was dropped. The nodes' rates varied as before. A part of that is `slow_node`:
  in runs 6 and 9 it kept one healthy node without reads until second 44 and 59, after relapses during the load phase, and later withdrew a node for a disk delay of 5 and 7 ms.

Two nodes were profiled for 15 s in run 6. Their machines were idle for 36% of the samples and spent 13% in the tunnel.

| Purpose | Percent of logkv | Threads | Cores of a node | Waiting for a core |
|---|---|---|---|---|
| Gets from the tail and the layers | 21.1 | Requests | 2.4 | 2.6 |
| Request threads: sleeping, waking, disk ring | 13.1 | Streams | 0.5 | 1.4 |
| Client sockets and HTTP/2 | 11.0 | Background | 0.2 | 0.5 |
| Scans | 10.5 | Disk | 0.2 | 0.6 |
| Other on stream and background threads; on request threads | 10.2; 6.5 | Transfers | 0.1 | 0.3 |
| Bucket transfers and the cache's writes; compactions | 6.2; 4.7 | | | |
| Cached gets; the feed; write ingress; watches | 3.6; 1.9; 1.8; 1.1 | | | |

`memmove` has 8.2%, and no other function has over 3.5%.

## Run 10: the full size, with the loops of overload removed

**Question, written before the run.** Since run 4, the disk's depth is constant, misses are staged, scans come from cached rows, a backlog keeps the rows, every pool has a share of the cores, and a shared overload moves nothing.
Does the full-size cluster now serve the peak without a failure, and how high a multiple? What do a kill, a pause, a zone's return and a restart with empty disks cost? The targets are stated for 12 nodes, and half of them have other packet rates and a smaller sequencer's load.

Commit 8030f947, with the log on tmpfs. The workload gained a last step of 1.5 times the peak, and is otherwise that of run 4. No machine was replaced. The nodes' speeds in a loop of additions differed by 1.4 times, and were about 15% above those of run 6.
They lost 3 to 8 cores in all to steal time, and up to 1.9 each. The run cost 51 core-hours.

| Period | Failed gets; writes | Result | Run 4 |
|---|---|---|---|
| The load phase | | 193 s | 169 s |
| The peak, for 79 s | None | | 0.1%; 5.5% |
| The sequencer's kill | 10,414; 2,232 | The successor was active after 1.4 s. **Normal after 6 s**, against the required 4 | 24 s |
| Its pause of 4 s | 142,283; 27,795 | Normal 8 s after its end. A node had been withdrawn for its disk 3 s before the pause | Not within 31 s |
| The restart with empty disks | 13.1 million; 1.8 million | About 99% succeeded after 45 s, but **the last write failed after 91 s, and it was normal after 116 s** | Never normal |
| One disk has 8,000 operations a second | None | Normal 2 s after its end | 7%; 7% |
| A zone is cut off for 60 s | **6.7%; 3.5%** | The other nodes had 5.5 to 6.5 busy cores of 8, and 76 threads waiting | 4.5%; 2.6% |
| The 45 s after its return | **3.6%; 2.2%** | The returning nodes served almost no reads | 4.7%; 4.4% |
| Twice the peak | 47%; 40% | 778,000 requests a second succeeded. The returning nodes still served few | 49%; 44% |
| The 35 s after it | 5.8%; 3.6% | **Not normal** | 12%; 8% |
| 1.5 times the peak | 12%; 12% | 951,000 a second succeeded | |

The last four periods follow each other without a recovery, so the two multiples understate the capacity of twelve warm nodes.

- **The rows survive a takeover.** One node lost 11% of its cache's memory at the kill, where most lost half in run 2.
- **The sequencer was no limit from the zone's loss on.** It refused no write, no shard had a rate, and its oldest upload was 0.2 s old in every sample. Yet the write p99 stayed near 10 s, with `no sequencer answered within 10s`.
  So those writes wait on the overloaded nodes, or on their connections. The probes' small writes through the same nodes took 0.6 s at the median or less. Where they wait was not traced.
- **A returning zone downloads its state again.** It lacked 27 GB after 60 s, since the images of the short retention had replaced its layers, and needed 50 s for them. Its nodes then served a fifth of the others' requests for another minute. That was not traced.
- **The load is uneven.** At 1.5 times the peak, two nodes served 40,000 to 60,000 requests a second on saturated machines, and four others about 130,000. One of the two lost 1.6 cores to steal time. The other lost none, and was not profiled.
- **A disk still made a node slow about every 40 s**, for mean delays of 16 to 73 ms and once 530.
- Four nodes gained a replica within 20 s of the two takeovers. Whether the placement or a forwarded read added them was not traced.

## Run 11: the multiples on warm nodes

**Question, written before the run.** Run 10 measured 1.5 and 2 times the peak while a zone was cold. What do twelve warm nodes sustain? Since then, row warming was removed, a write lane has deadlines, and the miss path and the tail
are cheaper. Do a kill, a restart with empty disks and a zone's loss now meet their targets? The targets are stated for 12 nodes.

The code was 15ba155b with the relay changes up to 4d284270, **without link-time optimization**. The workload now has the multiples first, and no limit on a disk. No machine was replaced, and the run cost 46 core-hours. It had no violation in 569 million checks.
The nodes' speeds in a loop of additions differed by 1.8 times. Two lost 3.0 and 4.7 of their 8 cores to steal time at the peak, although a test just before showed none.

| Period | Failed gets; writes | Get p99; write p99; the control's, ms | Result | Run 10 |
|---|---|---|---|---|
| The load phase | | | 141 s | 193 s |
| The peak, for 59 s | None | 79; 758; 218 | | None |
| 1.5 times the peak, for 35 s | 0.013%; 0.015% | 140; 1,303; 272 | | 12% |
| Twice the peak, for 30 s | 3.1%; 2.3% | 602; 700; 271 | Normal 2 s after its end | 47%; 40% |
| The sequencer's kill | 39,202; 4,380 | | The successor was active after 1.2 s. **Normal after 7 s** | 6 s |
| Its pause of 4 s | 13,946; 1,764 | | Normal 1 s after its end | 8 s |
| The restart with empty disks | 7.4 million; 1.5 million | | 99.5% succeeded after 36 s. **The last write failed after 46 s, and it was normal after 52 s** | 91 and 116 s |
| A zone is cut off for 60 s | None | 58; 557; 198 | It had the node that lost 3 cores | 6.7%; 3.5% |
| The 80 s after its return | None | 73; 713 | | 3.6%; 2.2% |

## What stands in the way

- **The kill.** Its backlog of 1.2 s drained for 6 s, on ten nodes with 4.7 to 6.3 busy cores, while the other two lost 2.9 and 5.3. The failures were `the node is overloaded`. The recovery in the bucket takes 0.55 s, as does the lease, so the rest must come from spare capacity.
- **The write p99** is two to five times its median, and does not follow the load: it was lower at twice the peak than at 1.5. The stripes took 1.7 GB/s of compactions beside the log's uploads, which is the suspect.
- **The restart.** Writes are refused while their nodes are overloaded by cold reads, until the last shards are warm.
