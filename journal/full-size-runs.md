# Runs at full size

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

## Runs 3 and 4: the code or the machines

**Question, written before the runs.** Run 2 never returned to normal after the sequencer's kill, on machines that were slower than earlier ones. Does release 0.5 do the same on the same machines as the new code, and do the fixes of its two loops end it?
The restart of all nodes now comes earlier, so that an overload cannot hide it.

Run 5 repeats the question of run 3 with release 0.5, on the machines of run 4.
