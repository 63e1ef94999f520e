# Requests that wait for threads of lower priority

## Problem

At multiple 1.5 of the peak mix, release 0.5 had a get p99 of 11 to 14 ms against a limit of 5, and release 0.4 had 6 to 9. The aim was that no request waits for a thread of lower priority, for a lock or for a message.

## Method

`logkv bench --workload workloads/peak.toml --multiple 1.5 --duration 22s`, without LTO, on two 32-core virtual machines that ran nothing else. Temporary switches selected the variants, and temporary counters gave the share of reads that waited for over 2 ms.
`perf record -e sched:sched_switch --switch-events -g` showed why a request thread was off its core for over 1 ms. The runs are short, so their p99 depends on their worst few seconds. The tables also give the p99 of the median second.

## Changes

1. **The control thread runs on its process's request cores**, with a time slice of 0.1 ms. It carries every barrier and renewal. On the shared cores it ran for 0.3 cores and waited for 0.4 to 0.5.
2. **No background task locks the tail.** A replay read it, and could index 4,096 records, at idle priority. It now reads the tail on a stream thread, and takes the view without a lock. A scan's read-ahead moved to the bulk threads. A debug assertion keeps this true.
3. A commit no longer takes a replica's write lock, and the sequencer wakes the waiting renewals after it has released the horizon's lock. These were not measured alone.

| Machine | Variant | Steal, cores | Get p99: median second; run, ms | Reads over 2 ms for a barrier |
|---|---|---|---|---|
| 1 | Neither 1 nor 2 | 0.45, 0.30 | 10.9, 8.2; 84, 87 | 1.6%, 1.3% |
| 1 | Only 2, traced | 0.49, 0.18 | 11.4, 8.3; 77, 186 | 1.7%, 0.8% |
| 1 | Both; the second traced | 0.62, 0.60 | 9.9, 12.2; 58, 149 | 0.2%, 0.5% |
| 2 | Neither | 1.68, 0.01 | 13.0, 6.8; 239, 26 | 2.5%, 1.2% |
| 2 | **Both** | 0.95, 0.01 | 5.1, 3.1; 196, 20 | 0.4%, 0.01% |
| 2 | Both, while a real-time process takes 6% of each core | 0.01 | 10.7; 25 | 2.1% |

Change 2 alone showed no gain. Machine 2 ran later code, with cheaper requests. In its quiet pair, the write p99 went from 350 to 266 ms, and from 268 to 249 ms in the median second. No get failed in the runs of this table.
Four other runs failed gets. Each machine's first run, on untouched memory, failed 4.7% and 0.9%. Under 6.2 cores of steal time, 17% failed, and beside the real-time processes under 2.5 cores of it, 2.1%.

## What remains

- **The allocator's lock is now the largest wait for a lock.** Request threads were blocked in jemalloc's `extent_record` and `ecache_alloc` for 150 to 190 ms a second in all. Probably they free blocks of the main arena, whose lock a preempted thread holds.
  With an arena of their own for the background threads it was 21 ms, in one run, whose p99 was no better. That arena would keep its own free memory, so it needs a test of the memory bound first.
- **Lent cores.** In runs that lent them, stream threads kept request threads off their cores for 225 to 760 ms a second. Without lending, the median second had 5.5 ms under 0.45 cores of steal time, but writes need it when the shared cores are full.
- The barriers' mutex blocked request threads for 3 to 68 ms a second. Under 0.1% of the reads waited for the tail's lock, with or without change 2.
- **Polls of over 1.5 ms of CPU time**, for all processes in a second: 136 of compactions (at most 12 ms), 79 of the shards' feeds (8 ms), 23 of replays (3 ms), 13 of the appender (8 ms), and about 18 on request threads (5 ms). Flushes and trims run on blocking threads, and were not timed.
  No yield was added: the kernel preempts those pools, so their polls delay only their own tasks. One scheduler for all work would need shorter ones.
- Why release 0.5 was slower than 0.4 is not established. The one run without size measurements had 1.3 cores of steal time. Both those measurements and the log's listings ran on the shared cores, which were full, and every barrier waited there.

## What lost

| Option | Result |
|---|---|
| The appender on the sequencer's request core | No fewer slow barriers: 0.4%, 0.14% and 0.35%. A barrier is answered with the old head while a commit is pending, so it never waited for the appender, and would now wait behind its turns |
| The control connection on the request threads | Not built. Heartbeats would queue behind an overload, and a renewal behind the batch that caused it |

## Shares instead of priorities

At full size, 33 stream threads were waiting for a core, writes timed out beside a healthy sequencer, and watches lagged by 25 s. Admitted requests depend on those threads, so a lower priority moves an overload behind the admission, where nothing refuses it.
Compaction is such work too, since the write rates and the runs that a get checks follow it, and so is a watch's catch-up.

No new scheduler was needed: the kernel's weights are shares, and its time slices decide who runs first. Stream and transfer threads now have the request threads' weight and a slice of 0.7 ms. Background threads have nice 5 instead of 15 or `SCHED_IDLE`.
That also bounds the two remaining inversions: a preempted holder of the allocator's lock has a third of a request thread's weight instead of a thirtieth or less, and a stream thread on a lent core is its peer. Neither wait was traced again.

The policies were first changed from outside, on two nodes with one saturated core each, in one run each of `workloads/overload_ten_times.toml`:

| | Stream threads waiting for a core | Background threads waiting | Their CPU time, cores |
|---|---|---|---|
| Nice 5 and 15 | 1.3 to 2.6 | Up to 2.0 | 0.00 to 0.06 |
| Nice 0 and 5 | 0.6 to 0.9 | Up to 0.4 | 0.00 to 0.07 |

The cost, in three alternating runs on a quiet machine, which also had the overflow queue:

| p99, ms | Priorities | Shares |
|---|---|---|
| Gets in `uneven/import.toml` at multiple 0.25, on 12 cores | 5.4, 5.9, 5.8 | **11.2, 5.7, 7.5** |
| Gets of the peak at multiple 1.5 for 24 s, for 12 of which real-time processes took 6% of each core | 11.3, 17.4, 11.6 | 11.0, 10.7, 9.9 |
| Its writes | 256, 272, 258 | 261, 255, 252 |
| Its delivery after the acknowledgement | 17, 19, 17 | **29, 20, 20** |

The shares alone did not end the overload's collapse ([overload.md](overload.md#the-overflow-queue)). Background polls are still not bounded, since they share no queue with requests.
