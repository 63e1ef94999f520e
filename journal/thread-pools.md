# Thread pools, and the tail of a get's latency

## The problem

At multiple 1 the median get took 2.5 ms and the p99 13 to 17 ms, against a limit of 5 ms, while a quarter of the cores were idle. A get passes
through seven tasks on a node: the connection, the pipeline, the barrier's writer and reader, the read, the body and the connection again. Each
waited behind the slices, watch events and compaction steps in the same queue. Commits arrive in bursts, so every thread got that work at once.
A read also waited for its shard's commit mark, which 9% of the read CPU showed as deferred tasks.

## What was built

| Change | Its own effect |
|---|---|
| A barrier's reply makes received slices readable | No batch was deferred in 576,000 at multiple 1 |
| Stream and background pools; request threads with a time slice of 0.5 ms | None by itself: p99 13.1, 13.2 and 92 ms |
| Stream threads: half as many, `SCHED_BATCH`, nice 5. The sequencer's bulk work in that pool | Measured only together with [cpu-per-request.md](cpu-per-request.md): p99 12, 33 and 64 ms; the host took 4, 8 and 163 CPU seconds from those runs |
| The generator's watches on other threads | 8.4, 9.5 and 42 ms in the runs that alternated with those. Confounded: a bug delayed their start until the caches had filled |
| The same, sharing two threads with the replay | Rejected: delivery after the acknowledgement had a p99 of 99 ms. With a thread for each client it is 12 ms at multiple 0.5 |
| All of these, in three runs of 120 s | Get p99 9.4-9.5 ms. The cost: delivery after the acknowledgement went from 12 to 24-25 ms, past its limit of 20. Which of the lower priorities causes that is not isolated |

## Where the time goes

Temporary histograms in the nodes, on an otherwise idle 32-core virtual machine, in milliseconds (p50 / p99):

| Multiple | Until the task runs | Barrier | Its round trip | Serving the batch | At the client |
|---|---|---|---|---|---|
| 0.7 | 0.05 / 0.15 | 0.4 / 2.9 | 0.25 / 1.4 | 0.15 / 0.6 | 1.9 / 6.7 |
| 1 | 0.05 / 0.45 | 0.6 / 6.2 | 0.25 / 2.8 | 0.15 / 1.2 | 2.3 / 12 |

The barrier is the tail. It needs four threads in two processes to wake, and a node has one in flight, so one late thread delays all of the node's
reads. Request threads were runnable without a core for a fifth as long as they ran.

## What did not help

Scheduling was changed from outside, for 10 s each, within the same three runs at multiple 1. The figure is the median second's p99 in the two runs that the
host did not disturb. Each row keeps the changes above it.

| Option | p99, ms | Notes |
|---|---|---|
| Unchanged | 12, 13 | |
| `SCHED_IDLE` for all but request threads | 7, 10 | The only gain. Not a default: the feed would starve beside any other program, and under load the p99 was 100 ms, probably through a preempted holder of the tail's lock. A later build gained nothing from it |
| Each request thread pinned to a core | 12, 11 | At multiple 1.5 it was much worse |
| `SCHED_FIFO` | 13, 11 | The barrier's p99 stayed at 4 ms, so part of the delay is the host's or in the kernel, which is not preemptible |

Single runs at multiple 0.6 on a shared machine:

| Option | Request threads' cores | Node p99, ms |
|---|---|---|
| Tokio's multi-threaded runtime, 8 threads per node | 7.5 | 2.7 |
| Eager handoff of the I/O driver | 8.0 | 2.5 |
| A single-threaded runtime for each connection | 8.2 | 5.2 |
| 4 threads per node | 6.6 | 11 |
| 3 threads per node | 5.4 | over 50 |

Binding a connection to a thread was expected to save a quarter of the CPU through warm caches. It saved nothing, because a virtual core that has
slept starts with cold caches anyway ([cpu-per-request.md](cpu-per-request.md)).

[core-placement.md](core-placement.md) found the cause of the tail later.

## Not tried

- Serving a read from a barrier that is a few milliseconds old, with acknowledgements delayed as long. It removes the round trip, but a node whose clock
  stops would return stale values.
- Threads that spin for the barrier's messages. They would cost four cores of 32.
