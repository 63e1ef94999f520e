# 500 nodes on separate machines

**Questions, written before the runs.** Do 500 nodes serve the whole peak, and what does the sequencer's machine then handle, idle and loaded? What do its kill and a restart of all nodes with empty disks cost there?
Does the cold restart with 50,000 resuming watches meet its limits on the `single-prefix` bucket? One machine has neither the cores for 500 nodes at the peak, nor a network.

The layouts are `benchmarks/machines/many_nodes.toml` and `cold_restart.toml`: ten nodes share each of 50 machines with 5 cores. Each figure is one run, without link-time optimization, and all six cost 144 core-hours. No machine was replaced, and no run had a violation.
Traffic goes through tunnels that use the machines' cores and carry 75,000 to 95,000 packets a second, and processors differ by up to a factor of 2.

**The peak's generators used `--partition-tenants`**, so each sent to about 45 nodes. Otherwise nearly every request would need packets of its own, over 1.4 million a second (estimated), which these machines cannot carry.
The cold restart sends to random nodes. The peak had 5 million keys, which fit in the nodes' memory.

| | Runs 1 to 3: a45ff0dd | Runs 4 and 5: with the changes below | Required |
|---|---|---|---|
| The sequencer's packets/s: idle; at the peak, of which 1,600 are the control's | 2,460; 37,200 | 2,150; 36,500 | 3,000; 35,000 |
| The load phase | 2.2 million of 10 million keys in 170 s, in four epochs. Abandoned | 5 million keys in 40 s | |
| The peak: failed requests | None in 49 s, with 500,000 keys | None in 34 s | 0.1% |
| Get p99; write p99; the control's, ms | 168; 791; 68, with 34 cores of steal time | 58; 408; 48, with 9.5 | The control plus 10 and 250, and one hop |
| The sequencer's kill | **No recovery**: 23% of the writes succeeded in the next 40 s | Normal after 5 s. No failed get, and 16,200 failed writes | 4 s |
| A restart with empty disks at the peak | Not tested, since the collapse continued | Every shard is warm after 13 s, the last request fails after 18 s, and the p99 is normal after 20 s apart from single seconds | |
| Cold restart: failed gets; writes; watches | 29%; 31%; 88% | None | None |
| Its watches have caught up: p99; all | 38; 44 s | 15.5; 24.6 s | 9.5; 29.5 s |
| It is normal after | 44 s | 13 s | 30 s |
| Its bucket reads in the next 50 s; throttled | Not summed; none | 42,900; none | 25,000; 1% |

## Where the time goes

Run 4 at the peak. The latencies are of seconds 20 to 54, and the rest of seconds 25 to 54.

| | Get | Write |
|---|---|---|
| Limit, estimated | 7 ms: an idle round trip and half of the generator's tick | 205 ms: PUTs that commit in order, three hops and the trunk's interval |
| Half; 90%; 99%; the last | 12; 28; 58; 528 ms | 260; 299; 408; 750 ms |
| The control | 8.7; 17; 48; 205 ms | |
| Stages of the fastest 90% of the HTTP probes, which are forwarded | 13 ms: 3 outside the handler, 10 forwarding | 251 ms: 247 for the commit |
| Stages of the slowest 1% | 69 ms: 25 outside, 43 forwarding | 484 ms: 480 for the commit |
| Why the last were last | One machine lost 2.1 of its 5 cores to steal time, and had 98% of the control's slowest 1% | Not traced. They were spread over the machines |

| The nodes' 250 cores | Cores | Threads waiting for a core | Other resources | Use |
|---|---|---|---|---|
| logkv, or 96 µs for each request | 69.1 | 100 | A machine's busy cores: half; 90%; the highest | 2.3; 3.1; 3.5 |
| Of those: request threads | 35.2 | 48.5 | Its packets a second | 15,000; 33,000; 38,000 |
| Streams; control | 13.8; 12.2 | 21.8; 17.7 | Disk reads; writes | 14,000/s; 1,240 MB/s |
| Transfers; disk; the rest | 2.6; 1.6; 3.7 | | The bucket receives; sends | 570; 436 MB/s |
| Tunnels and the kernel | 49.8 | | The sequencer: cores; in and out | 2.9; 139 and 160 MB/s |
| Steal time; idle | 9.5; 121.6 | | Its barriers; segments | 38,000/s; 140/s |

So the machines mostly wait, and a request costs what its wakes do: a node gets 1,400 a second, and few share a batch. Marks and renewals take another 26 cores.

**The sequencer uses 2.9 cores, against 1.8 with 12 nodes.** Its profile is flat: `memmove` has 9% of its time, and no other function 2%. The difference is one task's wake for each of 38,000 renewals and about 100,000 feed messages a second.
Both are bounded by the load, since a node renews only while it has reads and a slice needs a write. An idle sequencer's machine uses 0.5 cores. Removing them needs a relay that merges messages, which was not built.
In run 2, its packets were about 10,800 on the control trunks, 9,800 on the data trunks, 9,600 for uploads, 2,600 for the checks of 16 stripes, and 1,600 for the control.

| After a restart with empty disks, shards with a warm replica, sampled every 2 s | First | Half | 90% | Last |
|---|---|---|---|---|
| Limit, estimated: the start of the processes, and 1.5 GB at 600 MB/s | | | | 4 s |
| Run 5, the cold restart | 4 s | 12 s | 12 s | 14 s |
| Run 4, at the peak | 7 s | 13 s | 13 s | 13 s |

All finish together, since each replica needs a slice of nearly every segment of the tail.

## The collapses

All changes were measured together, since a run costs 25 to 50 core-hours.

| What the runs showed | Cause | Change |
|---|---|---|
| After the kill, at most 46 nodes had a relay in any sample. The sequencer's machine handled 60,000 to 98,000 packets/s for a log of 8 to 46 MB/s | Every node starts on its own sockets, which fill the link. Round trips then take 250 to 700 ms, so no trunk opened within its second, and a member took 300 ms for its relay's failure | Both ends pace a socket that waits for a relay. A member leaves a relay only if its own socket is four times as fast. All 500 had a relay within 2 s of the successor's activation |
| In the load phase the sequencer received 285 MB/s and sent 18. Its uploads stalled, which ended three epochs | Each of 1,000 connections outgrew its stream's window and returned to its socket. TCP divides a link by connection | A node waits for its relay's acknowledgements, so the sequencer sees 16 connections. The feeds' pongs use the control trunk, since uploads wait for them |
| In the cold restart the bucket sent 12 GB of segments for a tail of about 0.6 GB, and its link stayed full for 30 s | The fetches of 500 replicas queue at 16 segment servers for over a second. Each was late after 300 ms, since no latency had been measured yet, so it went to a second server and then to the bucket | A server may take 8 ms for each node. Requests and replies share packets. The relays are no longer the same nodes as the servers. The bucket sent 0.9 GB of segments |

Opening the relays during the successor's wait for the lease was considered, and not needed.

## What stands in the way of the cold restart

The placement follows the kill after 3.5 s: the processes start, and it waits for the wave's end. The replicas need another 8 s, and the watches 1 to 5 s for their history, at 8 bucket requests a second for each node.

**Run 6's question, written before it.** In run 5 the bucket's one machine sent at its limit for 8 s. A cloud's prefix limits requests, and has no such link. Do the watches catch up in time if eight stripes share the bytes?

**They did not: the p99 was 15.6 s**, and 101 watches and 557 gets failed. Those machines had 6 slower cores each, and lost 17 to steal time. Each handled up to 94,000 packets a second while its nodes connected to all others for the forwarded requests.
The segment servers made 1,000 downloads a second, which is their limit of 96 at once, and fetched the tail about three times.

Without any fault, the 256 shards and the checks of the log make 500 bucket reads a second. That alone exceeds the limit of 25,000 in the workload's 60 s. After the restart, 40% of the reads were of index files, and 20% were listings.

The servers of 500 nodes now make 384 downloads at once. **That change was not measured.** Next come fewer connections for forwarded requests, and segment servers that stay the same while they are slow.

## Left

- The steady tail is 0.55 of its bound, since narrow shards flush late. A takeover's pause takes it past 0.6, where shards get a write rate, and that failed the 16,200 writes after the kill.
- These runs preceded the write lanes' deadlines. No partition or pause was injected.
- With 500 nodes, one node sends at most 0.5 MiB of writes in each round trip to the sequencer. One tenant's import was not measured.
- No test on one machine reproduces the collapses, since the simulator's links limit bytes and send small packets first.
- **Staying on the relays has a cost when bytes are the limit.** In an independent model test with 8 nodes and the sequencer's input limited to 80 Mbit/s, relay changes fell from 157 to 1, but a light tenant's slowest write rose from 2.7 to 5.6 s.
  At 16 Mbit/s, 40% fewer writes were acknowledged, and two to five times as many had an unknown outcome. Probably the cause is a lane's 1 MiB in the relay, where writes cannot expire. A window that shrinks with the trunk's delay should fix it.
- The scripted scenarios still have relays only where they ask for them. With the relays that their seeds draw, all that were run on a slightly earlier commit passed, which were over 128. So the line in `support.rs` that turns them off can probably go.
