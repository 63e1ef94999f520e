# Slow nodes and sequencers

## Problem

In release 0.3, a node that was stopped for 50 of each 100 ms raised the get p99 11 times in the Python client and 22 times over HTTP. A stalled disk raised it 21 to 39 times in
every client and failed thousands of reads, and a sequencer that ran half of the time raised it 18 times. None was ever silent for long enough to count as failed.
A watch also stayed on whichever node a failure had moved it to.

## Who decides

| Option | Verdict |
|---|---|
| Each client measures its nodes, or hedges | Not built. A client with a few requests a second has no samples, every library needs the code, and hedges add load to a full disk |
| A node withdraws its own replicas | The first design. It cannot know that its peers are as slow, and a replica that is reported as not warm is replaced |
| **The sequencer compares the nodes' reports** | Chosen. The view lists the slow nodes, and the placement ignores that list |

A node builds the topology from the view, and moves a slow replica from a route's `node_indexes` to `slow_node_indexes` unless no other one serves. So clients of 0.3 avoid it too,
and the slow node itself forwards the reads that reach it. The libraries also resend the reads that wait on it.

## The signal

A `DelayMeter` runs a probe at random intervals: a timer on the control thread every 20 ms, and a read of the disk ahead of its queue every 50 ms. Request latencies were rejected,
because they follow the load, which makes withdrawals cascade, and a node without requests could not show its recovery.

| Condition for a slow node | Why |
|---|---|
| Probes were late for a tenth of the last 3 s | One pause below 300 ms is ignored |
| Its mean delay is 4 times the median of the others | A quantile would jump between two nodes that stall for 9% and 11% of the time |
| Both hold for 200 ms, and nodes report a rise at once | When all nodes became slow together in the simulator, the first report was compared with the others' old ones |
| The median node is under 90% busy, unless this one has stopped | Half a node still adds capacity |
| At most a third of the nodes | Bounds the load that moves |

A node stays slow for 3 s after its window is clean, and twice as long after each relapse, up to 48 s. That bounds the flapping under a CPU quota, whose throttling ends with the load.

## The sequencer

Standbys report the same delay. The holder hands off after 4 s in which a quarter of its window stalled, if a standby does not stall and has no problem. If the successor is slow from
its start too, the load is the likely cause, and it waits 10 minutes.

- With the nodes' threshold of a tenth, a machine at a load average of 150 caused two needless handoffs in three minutes.
- In that run a handoff took 1.8 s, and the successor handed the epoch back at once. Nodes wait at every sequencer during a takeover; the standby reported them before the successor had read
  its own nodes' messages. Any takeover of more than a second could do that, also in 0.3. A standby now counts waiting nodes only while the holder is active.
  Two attempts did not reproduce this in the simulator. [CI5](bugs/CI5-weakened-tests.md) has the test that does.

## A paused replica stays warm

With stops of 300 ms, the simulator's slow node repeatedly reported a replica as cold for 100 to 200 ms. A trace showed the same sequence before each one. At the end of a stop, the node restarted
its subscription, as it does when a commit arrives before a peer's shared write. The shard had been flushed during the stop, so the restart was below the watermark, and the sequencer sent a `Reset`,
which replaces the replica's index with a cold one.

The sequencer still had those segments in memory. It now sends them, and resets only a subscription that is also behind its recent segments, which cover 1 s.
Reporting a reset replica as warm was rejected, because its reads would wait for the bucket.

## Clients

The order of replicas is: those in the client's zone, all, the slow ones. Nodes that forward use it too; above 48 nodes they had picked one replica by their ID, so both cached every tenant.

The Rust client's own rule, which leaves a replica that has not answered for 2 ms ([read-balancing.md](read-balancing.md)), now stays within the first of those groups. It was kept, because only it
reacts to a full link, a short stall or one overloaded replica. Two clusters of six nodes ran side by side at 27,600 gets/s, once each:

| | With the rule | Without |
|---|---|---|
| State on disk: get p99; disk reads/s | 8.6 ms; 10,820 | 8.5 ms; 10,680 |
| State in memory: get p99 | 4.8 ms | 5.2 ms |

A watch is compared with the order about every 3 s, and moves once the preferred replica has answered a probe. One with unread batches stays, since it might not be able to resume before them.

A refusal with `overloaded` is not retried, except in a Python batch, whose own groups may be what fills the disk. A forwarding node retries other refusals of the disk for 1.5 s.

## Measurements

`benchmarks/zones/run.py --scale 0.25 --load-time 30`, with 2 replicas, one run each, on a machine with a load average of 60 to 90. The get p99 before a fault was 5 ms in the Rust client,
9 to 11 ms in Python and 8 ms over HTTP. The table counts the seconds above twice that. Most of those after the first few coincided with peaks in a second cluster, where one ran beside it.

| Fault | Failed requests | Slow seconds: Rust, Python, HTTP | Median second's p99, ms |
|---|---|---|---|
| A node stops for 50 of each 100 ms, for 30 s | 0 | 1, 1, 2 | 4.3, 9.3, 7.5 |
| For 400 of each 800 ms | 0 | 5, 4, 4 | 5.5, 10.7, 8.8 |
| Its disk does the latter | 0 | 4, 3, 4 | 4.2, 9.0, 7.3 |
| Its disk stalls for 30 s | 0 | 2, 2, 2 | 5.5, 9.2, 8.0 |
| The sequencer stops for 50 of each 100 ms; one handoff | 0 | 5, 5, 5 | 5.5, 10.6, 8.5 |
| Its zone is cut off for 15 s | 0 | 2, 2, 6 | 4.3, 8.9, 8.7 |
| Its zone is killed | 0 | 5, 5, 4 | 5.9, 12.0, 8.8 |

Ten seconds after the first fault, 2,400 reads failed with `overloaded` within 7 s, while no node was slow. Other programs shared the disk, but that cause was not confirmed.
Two earlier runs at a load average of 150 had p99s above 10 s and thousands of failures, at the same times whatever their faults.

With 3 replicas, all of 225 MB of responses in 15 s stayed in their client's zone. With 2, 63 to 76% did.

## Remedies that cost more than their faults

At full size, release 0.5 called a node slow 112 times in 11 minutes, for mean delays of 0.6 to 2 ms. Both conditions were relative, and a quiet peer has a delay near 0. A sequencer also handed off to a slower machine,
since an idle standby shows no delay. [Run 1](full-size-runs.md) then traced every failed read to one node whose disk was slow for 3 s.

| Option | Verdict |
|---|---|
| A mean delay of at least 10 ms, for nodes and sequencers | Kept for sequencers, and used in the runs at full size. Stops of 50 in each 100 ms give about 23 ms (computed), but the mean over 3 s then needs 1.3 s to reach the limit. One seed of the simulator's test of a slow node failed for that |
| **5 ms for nodes** | Chosen. It is the gets' target, and 2.5 times the longest of the delays that moved reads without a reason. Not run at full size |
| That threshold alone | Rejected. The disks that refused reads in run 1 had probes of 2 ms, and only `slow_node` ended their failures |
| A disk that refuses any read reports 100 ms, which is its backlog | Built, and failed in run 2: the backlog of a takeover withdrew three nodes, which overloaded the others |
| **The same after 5 s of refusals, unless the node is overloaded** | Chosen. It needs no new field, and serves the clients that do not redirect. Those now fail such reads for 5 s instead of 2 |
| **The client sends a read that a disk has refused to one other replica** | Chosen. It needs no detection, and only the excess moves. So a returning node gets as many misses as its disk serves, and its rows warm at that rate |
| A share of reads that rises while a returning node warms | Not built. Every client would need weights, and the failures of run 1 were not on a returning node |
| Redirecting the refusals of the bucket's queues too | Not built. Each replica would download the same history |
| No return of the epoch for 10 minutes | Rejected: a real fault of the successor would last that long. It returns for 40 ms, if the successor was healthy at first |

## Limits

- Stops of under about 5 ms, a slow network link and one slow request thread are not detected.
- `/readyz` ignores slowness, so a load balancer still sends requests to a node with a slow processor.
- With several standbys, a slow one can win the epoch, and then hands off in turn.
