# Limited capacity in the simulator

## Problem

At full size, release 0.5 needed 210 s to recover from a restart whose downloads take 50 s, and one other disturbance left it collapsed. No seed had ever failed for it.
In the simulator a link carried any number of bytes at once and a poll took 1 µs, so work that a recovery causes could never delay that recovery. Its liveness check also
allowed 60 s, under at most 50 small requests a second.

## Design

**Links.** Each host has a rate in each direction, which its connections and bucket transfers share equally, in packets of 8 KiB. A bucket transfer reports its progress as the S3 client
does, so the production timeouts and transfer windows apply. Without a rate nothing waits, and the other modes are as before.

**Processors.** A poll is one unit of work, and so are 2 KiB that a process sends or receives. A host runs them in order, without priorities. Its speed is set from the run's own steady state, for a
utilization of 40%. A fixed cost for a poll would have made the check depend on how many polls the code happens to need.

**Load.** 120 puts of 7 kB and 120 gets a second, on 6 nodes in 3 zones with 8 shards and 3 replicas. The timeouts are the defaults. The sizes that last for a time at full size, such as the tail's bound
(10 s of writes) and the flush threshold, are scaled by the load, so they last as long. Every answer is checked against the log, as in any other run.

**The bound** is 5 s for reconnections and a takeover, plus twice the time for two transfers with the capacity that the steady state leaves:

- the sequencer uploads the writes that clients have not given up (3 s of the log);
- a node loads its share of the longest tail, and of the state if it has lost its disk.

That is about 16 s, and 21 s with empty disks. It does not depend on the kind or the length of a disturbance. It has no term for the processors, since their spare share (60%) exceeds that of the sequencer's link (38%).

## Release 0.5 fails, for the known reason

Seconds until the cluster is normal, for seeds 0 to 3. The two controls are the experiments that removed the collapse on real processes.

| Variant | Restart of all nodes | Bound | Pause of the sequencers, 3 to 8 s | Bound |
|---|---|---|---|---|
| Release 0.5 | 15.5, **24.0, 29.6, 30.9** | 21 | **over 63, 21.0, 37.6, over 64** | 16 |
| The sequencer's link is ten times as fast | 5.5, 5.0, 5.6, 4.9 | 13 | 2.5, 2.0, 2.6, 2.9 | 7 |
| Writes are refused while over two catch-ups run | 12.5, 11.0, 8.6, 7.9 | 21 | 9.5, 7.0, 9.6, 8.9 | 16 |

In release 0.5 the sequencer's link stays full throughout, and it sends 1.9 to 3.5 times the log instead of 1.1. After a pause, about 65% of the gets fail for a minute while the status
shows a warm replica of nearly every shard, and the admitted writes take what the catch-ups gain. The second control shows that the bound can be met on the same links.

The other disturbances, on release 0.5. With the faster link, none of these runs takes over 3.7 s.

| Disturbance | Seconds, for seeds 0 to 3 | Bound |
|---|---|---|
| The active sequencer is killed | **All over 62** | 16 |
| Some nodes are paused | **Over 63**, 0, 0, 10.9 | 16 |
| A zone restarts | 0, 16.0, 6.6, 9.9 | 21 |
| Two slow nodes | 0, 0, 0, 0 | 16 |
| Overload | 13.5, 3.0, 5.6, 3.9 | 16 |
| The index stalls | 2.6, 3.1, 3.7, 2.8 | 16 |

With random overlaps, three of seeds 0 to 3 fail on release 0.5. With the faster link, 19 of 20 seeds pass even that link's shorter bound; the other, an overload during an index stall, takes 7.6 s of 7.4.
Ten seeds without a disturbance have no abnormal second.

## With catch-ups from peers and a write rate for each shard

| Disturbance | The write rate alone, seeds 0, 1 and 3 | Both, seeds 0 to 3 | Bound |
|---|---|---|---|
| Restart of all nodes | **39.5, 44.0, 23.9** | 11.5, 10.0, 15.6, 11.9 | 21 |
| Pause of the sequencers | **30.5**, 14.0, **over 63** | 7.5, 11.0, 7.6, 7.9 | 15 |
| The active sequencer is killed | 1.5, **29.0**, 9.9 | 0, 13.0, 0, 0 | 15 |
| Random overlaps | **46.5, 23.4, 25.2** | 7.5, 14.4, 3.6, **19.2** | 15 or 21 |

CI runs two seeds of each of the first three rows. The remaining miss, an overload during a pause of nodes and the sequencer's kill, is [fixed](recovery-at-full-size.md#one-queue-with-deadlines-for-writes) and in CI too.

## Wrong guesses and limits

- The first queue was self-clocked fair queueing. After a pause, the standby took over from a healthy holder whose link was full. A hundred equal uploads have equal finish tags there, so a heartbeat can wait for all of
  them: half a second at this rate, and microseconds at full size. Packets up to 512 bytes now go first.
- No packet is lost, and a packet has no cost of its own. So this mode does not show the limit of packets at 500 nodes.
- Byte limits that are constants, such as the feed's 16 MiB in flight, are not scaled, and never bind here. A mechanism that needs such a limit must take it from the configuration.
- Memory and disks are unlimited, and the load has no watches.
- A seed takes 5 to 14 s of CPU time in the dev profile, and 0.5 GB.
