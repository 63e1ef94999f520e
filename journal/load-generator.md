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

Threads own disjoint tenants, so the model needs no shared lock. They share one atomic, the highest txid seen.
Watch events are joined with writes by txid and key, which covers deletes and needs nothing in the request ID.

`crates/logkv-bench/tests/generator` gives an in-memory store ten defects, one at a time. The model alone, without the sampled
history, reports each.

## One tenant on many threads

A tenant's requests all came from the thread with its model. With 70,000 writes, 330,000 gets and 20,000 scans a second on one tenant, that thread was
97% busy and its lag p99 was 1.6 s after 6 s, so the run measured the generator.

| Option | Why not, or why |
|---|---|
| Divide the tenant's keys among threads | A scan, a watch and a transaction cross the parts, and one hot key stays on one thread |
| Share the model under a lock | Every read of a hot key would touch the same lock and the same list |
| Move tenants between threads as they get hot | One thread is still the limit |
| **Any hot thread sends, and one owner verifies** | The comparison with the model is about 5% of the generator's profile, so one owner serves many senders |

Only the last was built. Three things keep it as strict as one thread:

- Each tick's message to an owner says before what time all of the sender's writes have completed. A round is verified once every sender has passed it.
- A txid is published when it is seen, not at the next tick. Otherwise a read on one thread could miss an acknowledgement on another for 1 ms without a violation.
- The threads' value IDs are disjoint. With a counter each, two writes of one key would have had the same bytes.

The ten defects are found with hot tenants too. The same load now leaves the busiest thread at 41-44%, with a lag p99 of 1.2-1.9 ms in most seconds after the
fifth (two runs; 12 and 41 ms over the whole runs, see [Cost](#cost)). On eight keys the lag p99 was 1.03 ms, and the cluster met every latency limit.

The first version hung in its tests: a sender prefetched a model that it did not own and panicked, and the owner waited for it without end. A thread's panic now stops the run.

## Scans across deleted keys

The verifier remembered one range of deleted keys per tenant. A second queue in the tenant, or the keys that a trace writes only later, made it visit every key of
every gap. A 16-way tree now holds, for each node, the txids outside which none of its keys has a value. Writes only mark nodes as stale, so a tenant without long gaps pays nothing.

A trace of four queues, 40,000 keys and 8,000 scans took 28.6 million comparisons before, and 85,000 now. The thread was 30% busy and is 19%; the old cost grows with the square of the length.
A key that was deleted and later written again is still visited by a scan at a txid in between.

## Traces

| Option | Why not, or why |
|---|---|
| Parse the JSON during the run | It takes the cores that are being measured, needs sorted lines, and the keys' order must be known first |
| One reader thread with a queue per generator thread | A flooded thread would block the reader, and so the other tenants |
| **Sort compact records on disk, then a file per thread** | One pass over the input, which may be a pipe |

| Lines, on 40,000 keys | Peak memory of planning, before | Now |
|---|---|---|
| 3.6 million | 1,574 MiB | 136 MiB |
| 10.9 million | 3,702 MiB | 199 MiB |

The model of a trace also kept every version. It now keeps the same window as for a workload, and every change of the tenants whose streams may lag.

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

At multiple 1 of the peak mix, on 8 pinned threads, the process takes 4.2 cores. Its profile is flat:

| Part | Share |
|---|---|
| The kernel, of which sleeping and waking 14% and socket reads 8% | 36% |
| Watches and replays outside the kernel, mostly Prost and Tonic | 11% |
| The allocator, with the copies of reallocations | 8% |
| Drawing tenants and keys | 5% |
| Comparing with the model | 5% |

The rows overlap. The share of waking may include the profiler's own timer.

| Change | Share before | After | |
|---|---|---|---|
| A key's suffix takes 16 letters from each hash instead of 8 digits | 3.1% | 1.5% | Kept |
| A value's first and last words are compared without `memcmp` | 3.3% | 3.0% | Kept; within the noise |
| A tick's requests are allocated once | 0.8% | 0.8% | No gain; kept because it is simpler |
| A Zipf sampler with one power instead of three (Bernoulli's inequality as a squeeze) | 5.3% | 4.9% | Removed: not worth replacing the library's |

Together they gain nothing that a whole run shows. In alternating runs of 8 s with 300,000 keys, release 0.1.0 took 5.35, 4.45 and 4.08 cores, and the new generator 4.60, 4.56 and 4.60,
with the busiest thread at 43-44% and 41-43%. The lag p99 was 1 to 34 ms for the old and 7 to 26 ms for the new. Where the series was examined, the lag was in the first five seconds; the
first touch of memory is the suspected cause.

Not tried: decoding watch updates directly as responses are, handing a batch of responses to the sink in one call, and fewer copies of a request between the queues. Each is 2-3% of the profile.
