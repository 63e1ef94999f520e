# Batches that grow as a node gets busy

## Problem

At full size, 24 clients each send a node a batch every 3 ms, so a batch has about seven requests at the peak. Each costs two packets, which the machines' tunnels charge again, a wakeup, and one to three submissions to the disk.
The Rust client sent whatever was queued at once, so its batches grew only when its own thread or its connection was late.

## Options

| Option | Verdict |
|---|---|
| At most two unanswered batches | Not built. It needs no timer, but a distant client would wait half a round trip for an idle node, and a read from the bucket would hold the others |
| The node names an interval in its responses | Not built. It does not see the queues of its machine's network, and the public protocol would get a field |
| The node merges the batches that wait | Not built. It saves no packet |
| The interval follows the mean delay | Not built. One cold read of 100 ms would raise it to the limit |
| **The interval follows the median delay above the shortest** | Built |

The interval is twice that delay less the timer's millisecond, and at most 8 ms. A request waits only while an earlier batch is unanswered and fewer than 64 are queued, so a sequential caller and a bulk load never wait.
Nodes that forward reads use the same client. The Python and TypeScript clients do not have the rule.

## Measurements

One machine reproduces a full-size node's cost if it has as many clients. The runs used `state_on_disk.toml` with 3 replicas, a retention of 5 minutes, 128 MiB for each node and
`--multiple 0.2 --keys 1000000 --tenants 10000 --threads 24 --tick 3ms`. They took 20 to 27 s each on quiet 32-core virtual machines, without LTO, and none had a violation. Temporary switches selected the variants.

| Nodes on 12 cores, with frame pointers | Steal, cores | µs for a request | Packets/s: to the nodes; from them; clients' acknowledgements | Get p50; p99, ms |
|---|---|---|---|---|
| Without the rule | 0.17, 0.01 | 60.3, 57.3 | 25,100; 40,300; 11,800 and 24,500; 38,500; 10,300 | 2.8; 12 and 2.7; 10 |
| With it, on a later commit | 0.03 | 60.5 | 26,100; 44,300; 13,400 | 2.9; 11 |
| The interval forced to 8 ms | 3.8 | 54.9 | 9,500; 26,800; 11,600 | 9.3; 49 |

So the rule does nothing on a node with idle cores, and its longest interval saves 36% of the clients' packets. In that run the steal time raised the CPU time and failed up to 1.2% of one operation, and the replay was slower, so it does not give the gain in CPU time.

| Nodes on 6 saturated cores, 16 clients | µs for a request | Packets/s to the nodes; from them | Get p50; p99, ms |
|---|---|---|---|
| Without the rule | 40.5, 40.3 | 17,100; 17,700 and 17,300; 21,900 | 6.8; 108 and 4.6; 63 |
| An interval of once the delay | 41.0 | 14,100; 18,700 | 8.3; 72 |
| Twice the delay, with longer intervals between nodes | 40.5 | 14,200; 20,200 | 4.7; 85 |

**No gain in CPU time is established.** These cores were full in every run, since the replay takes what remains, and the median delay was short. On a shared machine whose median get took 30 ms, the clients' sockets had 9.6% of the nodes' samples
against 14.2% without the rule, in one profile each. The median get at full size takes 17 ms, so the rule should reach its limit there. Its own gain on separate machines was not measured.

## What remains

Responses are not paced. Of the 44,300 packets from the nodes, 36,300 were on pipelines that sent 25,000, and 7,000 on watch streams. The 11,000 beyond the batches are probably the acknowledgements of each commit, on two connections from the sequencer, and reads that end late.

| Tried and not kept | Result |
|---|---|
| A stream of many watches waits 2 ms for a commit's other shards (d9484884) | 6,200 watch messages a second against 7,000, which is about 1% of all packets, and a median delivery of 3.0 ms against 1.6. That run had 1.6 cores of steal time |
| Writes go to the sequencer every 2 ms, and to the replicas every 16 | 40.9 µs against 41.0, and 900 fewer packets a second between those processes |
