# A core for each request thread

## The problem

[Thread pools](thread-pools.md) left the get p99 at 9.5 ms at multiple 1, and at 5.5 ms with half of the cores idle. That entry blamed the read barrier. It was the
symptom: a get needs about eight thread wakeups, and the barrier has four of them.

A scheduler trace of 3 s at multiple 1 (`perf record -e sched:sched_switch -e sched:sched_waking`, on a shared machine) gave the wait of a node's request thread, in µs:

| It was | Count | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|---|
| Woken on an idle core | 31,912 | 49 | 74 | 394 | 1,304 |
| Woken on a busy core | 22,677 | 49 | 672 | 2,237 | 4,208 |
| Preempted | 10,868 | 185 | 1,031 | 3,122 | 4,498 |

Most waits over 0.5 ms were behind another request thread, while at least four cores were idle. The kernel limits its search for an idle core on a busy machine,
and takes a core from a running thread only at a tick, every 4 ms. Priorities cannot help among equals.

## Placements

Affinities were changed from outside, for 5 s each and twice per run, on an idle 32-core machine. The figures are the median second's get p50 / p99 in ms, in the second round of each run.

| Placement | Multiple 0.6, 3 threads per node | Multiple 1, 3 | Multiple 1, 4 | Multiple 1.25, 4 |
|---|---|---|---|---|
| The kernel's | 1.5 / 6.2 | 1.9 / 10.0 | 2.2 / 10.2 | 2.6 / 14.0 |
| Request threads pinned; the others anywhere | 1.4 / 7.6 | 1.7 / 10.1 | 1.9 / 8.6 | 2.3 / 15.4 |
| The same; the others `SCHED_IDLE` | 1.4 / 5.4 | 1.7 / 7.8 | 1.6 / 7.3 | 1.8 / 14.3 |
| **Pinned; the others on the remaining cores** | 1.3 / 4.6 | 1.6 / 7.1 | 1.6 / 7.2 | 1.8 / 24.1 |

Exclusive cores gave the best median, but no clear gain in the tail, and sometimes a loss. An earlier trial of pinning had been rejected on such figures; it had also put 40 request
threads on 32 cores. The reason for the tail showed only in a trace of where request threads block.

## Locks whose holder lost its core

Crowding the other threads on fewer cores makes it likelier that one is descheduled while it holds a lock. Blocks of over 1 ms per second, in all request threads at multiple 1:

| Lock | Before | After | Change |
|---|---|---|---|
| A tail partition, held by an append or a trim | 57 | 4 | A read that finds it locked for 30 µs continues in a task of its own, so only that read waits |
| The generator's state, held by a watch or a replay | 25 | 0 | Streams pass their events through a queue |
| A write lane, held while acknowledgements arrive | 7 | 0 | The lanes run on request threads |
| The allocator's extents | 8 | 1 | None yet; the difference is noise. Each pinned thread later got its own arena |

The first fix only checked the lock before it took it, and gave up after eight waits. At multiple 1.5 that still left 22 to 380 blocks a second, partly because a writer that sleeps
for the lock already excludes new readers. Gets and scans now never block, and writers spin before they sleep.

With the placement, these fixes and [the cheaper requests](cpu-per-request.md), the get p90 at multiple 1 went from 7.5 to 1.8 ms and the p99 of a typical second from about 15 to 5 ms
(one run each on a shared machine). The placement's own share of that was not isolated again.

## Dividing the cores

Runs of 70-90 s on an idle machine, with 8 generator threads. Each is one run, and the host took between 9 and 160 CPU seconds from them, so only large differences count.

| Request cores per node | Compaction and replays | Multiple 1.5: get p50 / p90 / p99, ms | Multiple 2 |
|---|---|---|---|
| 4 | On the 11 shared cores | 2.0 / 4.5 / 23 | 98.4% success |
| 5 | On the 8 shared cores | 1.8 / 3.2 / 21 (with fat link-time optimization) | |
| 5 | `SCHED_IDLE` on every core (reversed below) | 1.7 / 2.8 / 8.1 | 96.7%; writes starve on the shared cores |

Five cores also leave a node capacity for the half of another's load that it gets after a failure.

A fixed division fails under a load of only writes, where the shared cores do nearly all the work: at 500,000 writes/s the median rose to 1.4 s. So each process reads `/proc/stat` four times
a second, and lets its other threads onto the reserved cores while the shared ones are over 80% busy and twice as busy as those. The first rule estimated both loads from the
user time at each priority, so that it would not depend on the placement. It did not lend in time, probably because the bucket's and the sequencer's time is mostly in the kernel. With lending, the p99 was 228-240 ms once memory has stopped growing.

That rate then fell 1 to 2 s behind in some runs. The first guess was fresh memory. The cause was the reservation itself: beside the generator the cluster counted 24 cores
instead of 32, which left the sequencer two stream threads instead of three, and they were 86% busy. With four, the median went from 600 to 211 ms (one run each).

## Three mistakes in that division

A trace at multiple 1.75 showed stream threads on the request cores a minute into the run.

1. **Lending did not end.** It ended when the demand fell 30% below that at its start, and it had started during the bulk load. Now both loads are estimated at each sample, with the
   kernel time that requests do not explain counted as the other threads'. Earlier figures for multiple 1.5 and above may include this.
2. **Without it, full shared cores collapsed the writes.** On a slow machine, 19% were refused at multiple 1.75 while the request cores were a quarter idle. Cores are now also lent after the
   shared ones were full for a second.
3. **`SCHED_IDLE` does not always yield.** A request thread that wakes preempts it. But once that thread has run, the kernel may find it ineligible, and runs the idle one until the next tick. At
   multiple 1.5 that was 26 stops of over 1 ms in 3 s, and 73 more when prefaulting ran at idle priority too. Some held the barrier's lock.

The policies were then switched every 5 s within one run on an idle machine. The figures are the quartiles of the seconds' get p99, in ms.

| Idle-priority threads on the request cores | Multiple 1.75, 5 cores per node | Multiple 2, 4 cores per node |
|---|---|---|
| Compaction and replays | 5.9 / 6.4 / 8.8 | |
| The same, with time slices of 100 ms on both sides | 6.3 / 7.4 / 8.3 | 15 / 20 / 37 |
| Also transfers and the allocator's purging | | 19 / 29 / 33 |
| Everything but requests | | 20 / 27 / 38 |
| **None** | 4.1 / 5.1 / 7.2 | 18 / 22 / 33 |
| Utilization of the generator's, the shared and the nodes' cores | 66, 87, 70% | 78, 78, 88% |

So all three sets of cores are near their limit at multiple 1.75, and no division reaches 2: that needs about 3 of 25 cores less (estimated). The cost is that a replay gets only the shared cores' idle
time, which gave 130-190 MB/s at multiple 1.75.

| Also tried, at multiple 1.75 on a machine whose host took 80-90 CPU seconds from each run | Result |
|---|---|
| The generator sends every 1.5 ms instead of every 1 ms | 1.3 cores less in the nodes and the generator, but the quiet seconds' p99 went from 3 to 4 ms. At multiple 2 every request succeeded, with a p99 of 14 ms. Not the default |
| The allocator never returns freed pages, since that splits huge pages (22% of a node's heap had none) | No visible gain. The nodes took 57 GiB instead of 47, the sequencers 8 instead of 3, and two of three runs ended early, probably for lack of memory |

## Fresh memory

On a newly started virtual machine, the first run's first 20-30 s had a get p99 of up to 2 s, and 0.4% of the requests were refused. The caches grew faster than one thread could
prefault ([memory-tier.md](memory-tier.md)), so request threads took the faults. With separate arenas for them the worst second was 436 ms, and nothing was refused (one run each).
The rest is in the guest kernel, which initializes its memory map on first use (`deferred_grow_zone`) and meanwhile stops every page allocation, a socket's too, for up to 10 ms.

## Costs

- Two clusters on one machine choose the same cores. `logkv up --threads N` reserves none, and neither does a machine with fewer than 16 cores or with a CPU quota.
- A node's peak read rate is that of its request cores, even while others are idle.
- Separately started roles reserve nothing unless they are given `--request-cores`.

## Not tried

Spinning instead of sleeping on the reserved cores. Wakeups are a quarter of the request threads' time at multiple 1, but only a seventh at 1.5, and the cores may be hyperthreads of one another.

## Priorities on the shared cores

Delivery after the acknowledgement had a p99 of 21.6 ms at multiple 1.5. A commit's events pass three stream threads, and as batch threads they waited behind flushes, downloads and the stand-in.
Policies were switched every 3 s within one run. The figures are the quartiles of the seconds' p99, in ms.

| Multiple 1.5 | Get | Delivery after the acknowledgement |
|---|---|---|
| Stream threads are batch threads | 2.7 / 3.2 / 4.2 | 14.4 / 17.4 / 26.6 |
| **They preempt the other threads**, here without lending | 2.6 / 3.0 / 3.5 | 10.7 / 12.4 / 15.5 |
| The same on all cores, under `SCHED_FIFO` request threads | 2.9 / 3.2 / 4.0 | 14.5 / 17.2 / 27.8 |

| Multiple 2 | Get | Write | Delivery after the acknowledgement |
|---|---|---|---|
| **With lending** | 8.1 / 10.6 / 14.6 | 230 / 234 / 245 | 14.9 / 17.7 / 23.8 |
| Without | 5.1 / 7.0 / 10.0 | 243 / 249 / 260 | 19.7 / 23.6 / 32.4 |

So at multiple 2 the eight shared cores are the bottleneck: they are 96% busy without lending, and the request cores 64%.

A wrong guess: stalls of 200 ms looked like an idle-priority thread that holds a lock. With nice 15 instead, the get p99 at multiple 1.75 was 15.9 and 10.5 ms, against 12.0 and 6.6 in alternating runs.
