# The load generator

## Problem

The generator shares 32 cores with the cluster at up to 2.9 million requests and 480,000 watch events a second, and every
answer must be checked. A history of that size does not fit in memory, and a lock or a task per request would cost more
than the server's work.

## Checking every answer

| Option | Why not, or why |
|---|---|
| The complete history through `logkv-check` | 1.7 billion records in 10 minutes. Kept for 64 tenants, about 0.35% of the traffic (computed) |
| Self-describing values and a freshness bound | Misses a read that omits a write whose acknowledgement is still in flight, which a hot key always has |
| Comparing at once, with allowances for pending writes | The same gap, and two lookups of the key's state |
| **Deferring each comparison until every earlier write has completed** | Exact, with one lookup. It costs a queue of one write latency, and leaves a choice only for unknown outcomes |

Threads own disjoint tenants, so the model needs no shared lock. They exchange one atomic per tick, the highest txid seen.
Watch events are joined with writes by txid and key, which covers deletes and needs nothing in the request ID.

`crates/logkv-bench/tests/generator` gives an in-memory store ten defects, one at a time. The model alone, without the sampled
history, reports each.

## Timing

Tokio's timers round a deadline up by as much as 1 ms, which is a fifth of the get limit, so a `timerfd` sets the tick. It
was 500 µs at first; 1 ms halves the batches and saves the generator a sixth of its CPU (5.6 to 4.7 cores, one run each). Scheduling the
requests *at* the ticks would hide that wait; they keep their Poisson times, so the latencies include it.

## What went wrong

All figures are from a shared machine with a load average of 25 to 50.

- **The audit replay ran on the request threads.** It is back to back, and took 260 MiB/s at multiple 0.02, where the only thread
  was 78% busy at 14,600 requests/s (a development build). Replays now have their own runtime and client, check their values without the thread's
  lock, and hand over only observations.
- **Catching up by time starved the responses.** A late thread sent 20 ms of its schedule per tick, about 3,600 requests, while
  the client handles about 256 responses per connection between two ticks. At 180,000 requests/s on one saturated thread, the get p50
  was 9.4 s with a lag p99 of 1.8 s: the backlog was in the client, where it was blamed on the cluster. A tick now sends
  about 512 requests at most.
- **One random generator per thread did not repeat a seed.** The groups drew from it in an order that depended on the ticks: two runs
  with one seed had 588 and 614 gets. Each group has its own now.
- **The first success after a fault understates an outage that begins later.** After SIGTERM to the sequencer, gets succeeded within 6 ms,
  which says nothing about the takeover that follows. Recovery is now the longest gap that begins within 2 s.
- **Eight concurrent final replays were too few for `--history` of 40,000 tenants.** With a retention of 30 s and a load average near 100,
  every tenant's history was reported incomplete. The likely cause is that one pass outlasted the retention; the replays' errors were
  not kept. They are reported now, and the concurrency grows with the tenants, up to 256 per thread. That size has not been run again.

## Cost

At 180,000 requests/s without replays, the process took 1.16 cores, or 6.4 µs per request. By `perf`, the generator's own
functions were 27% of that, 1.7 µs per request, which includes half a scan row and 0.18 events. The rest is the client
library, copies, the allocator and the kernel; a sixth was the first touch of new memory in a 9 s run. The machine was oversubscribed, so
this is an upper bound. The two `pow` calls of the Zipf sampler were 1.6%, so an alias table per tenant size was not tried.
