# Overload on a compute node

At twice its capacity a cluster must keep its goodput, and refuse the heaviest tenants first. A burst, such as the backlog after a
handoff, must be refused to nobody.

## The first design

A node counted each tenant's reads per 100 ms, and lowered one cap on that count while it was overloaded.

| Signal | Result |
|---|---|
| A limit on requests in flight | Not built. Writes and cold reads wait 200 ms without using a processor |
| The mean wait of a batch for a thread, above 10 ms | Wrong. One stalled thread raises the mean. At multiple 1, with idle cores, it refused 0.04 to 38% of the gets, and refusing did not shorten the stalls |
| 80% of an interval's batches wait more than 5 ms, for 3 s | No refusal in the same runs. With 0.3 s, the backlog after each handoff counted as overload, and 0.7% of the gets failed |

It had a unit test and had never been run under overload. On real processes it collapsed:

- The signal saw one queue of four. Requests also wait in the stream's input, after the barrier, and for capacity in the outbox.
- A read was admitted on arrival, before its cost was known, so seconds of admitted scans queued ahead of every other tenant.
- Writes were never refused, although one costs several gets.
- A cap of at least 8 per 100 ms cannot halve a Zipf load, whose fair share is about 25 requests/s.

## Steps

Three compute nodes on 2 cores, the other roles on 1 and the generator on 3; 4,000 tenants and 256 B values. The nodes serve about
190,000 gets/s with the rest of the mix. The machine was shared and its speed varied, so each row is one rough run.

| Version | Gets offered/s | Gets served/s | Nodes' memory | After the overload |
|---|---|---|---|---|
| The first design | 210,000, on cores that others used too | 0 to 39,000 | 2.2 to 7.4 GB | Timeouts for over 30 s |
| A limit that follows each pipeline's whole queue delay, applied when a read runs and to writes | 384,000 | 10,000 to 80,000 for 17 s | 2.0 to 5.2 GB | Recovered |
| **And the client refuses what the node would** | 384,000 | 146,000 to 312,000, about 210,000 on average | 2.0 to 2.6 GB | Recovered |

The wrong guess was that a refusal is cheap. In the profile of the second row, decoding, authorizing and encoding the error took about 40%
of what a get takes. At a ratio r, goodput at twice the capacity is at most (1 - 2r) / (1 - r), which is a third, whatever the node
does. So the requests must not be sent.

| Client option | Why not |
|---|---|
| Block the tenant for `retry_after` | One delay spike would block every heavy tenant together, and the node would idle. Not built |
| Shed by the client's own round trip | A light tenant's client would shed because of other tenants' load. Not built |
| **Credits per tenant: a request takes 1, and an answer returns 9/8** | Chosen. The node refuses a ninth of what is sent, and still decides who is refused |

Only the Rust client does this. A node that other clients overload stays fair and bounded, but loses goodput as in the second row.

## The limit

The limit is a function of the delay of the request at hand, so there is no control loop to oscillate, and an empty queue refuses nothing.
It is approximately max-min fair: in the queue model of the tests, tenants that offer 400, 100, 50 and 10 against a capacity of 100 get 33, 30,
27 and 10. Usage is counted only during congestion, which saves an atomic addition per request otherwise.

At first an overload lasted until nothing had been refused for 2 s. Any 5 ms stall then prolonged it, and 1 to 2% of the gets failed for 10 s
after the load had fallen. It now ends when most intervals are within the target delay.

The target was 5 ms at first, and the figures above are from then. On separate machines, a pipeline that carried only the largest tenants then fell to about
10 requests/s for 10 s while its node had idle cores. The likely cause: noise above 5 ms kept the overload going and refused the heaviest tenant, and
the client's credits shrink whenever more than a ninth is refused. The target is now the 20 ms that also starts an overload.

A client's send time in each batch would show the queue in the socket too. It was rejected because a suspended client's clock would look like a standing queue.

The price of sparing bursts is the onset: for about 3 s every tenant waits up to 2 s.

At multiple 1's value size, on 12 cores of a quiet machine, steps of 0.79, 1.05, 1.31 and 1.57 million gets/s were served at 728,000, 748,000, 769,000 and 777,000.

## A flood of scans

Detection takes 1.5 s, and a flood of large scans offers tens of times the capacity. So they do not share a queue with gets: each
pipeline runs two at a time, and only while its outbox is almost empty. In the setup above, with 1,000 scans/s of 1,000 rows from one tenant:

| | Failed gets | Get p99 of the least active half |
|---|---|---|
| Before | 129,111 of all tenants, 10,437 in the least active half | 8,716 ms |
| After | 0 | 272 ms, as without the flood on these saturated cores |

At multiple 1 the flood then failed in the generator. The flooding tenant shared a thread and a client with other tenants; the thread was 4.9 s late,
the client's memory limit refused them all, and get p99 was 10 s. That tenant now has its own. Tenants that do share one client still
share its thread, its memory limit and its connections.

With that, at multiple 0.25, the least active half had no failure and a get p99 of 5.9 ms. The flood of writes, 250,000 keys/s, was never throttled, because the
cluster could take it; the tenant's own generator thread was the limit. A flood of 1 million keys/s with 100 B values, at multiple 0.5, was not throttled either. It ran at full rate for 2 s with a tail of up to 900,000, and then its generator thread
fell seconds behind. The least active half had no failure and a write p99 of 299 ms, above its limit. So `write_flood.toml` scales the tail's bound down with the load,
as the index stall does. At a tenth of both, 72% of the flood was throttled, and the least active half had no failure and a write p99 of 213 ms.

## The bucket under overload

When the bucket stand-in was starved of CPU, every request passed its hedge delay, each was sent up to four times, and the cluster did not recover for
40 s. A process now hedges at most 8 operations at once: more slow requests than that mean saturation, not a slow replica of the bucket.

## Retrying refusals sustains an overload

With the retry budget, a slow host turned multiples of 1.5 to 2 into 62-85% success and latencies of 13 s, for the rest of a run. In the worst run the generator's threads were saturated and the nodes half idle.
Two suspects were switched off in turn, at multiple 2.7 with 1.5 million keys, for 28 s. Each figure is one run on the same machine.

| Refusals are retried | Reads are balanced | Gets that succeeded | Get p50 / p99, ms |
|---|---|---|---|
| From the budget | Yes | 89.5% | 606 / 11,141 |
| From the budget | No | 99.8% | 119 / 6,554 |
| **For 1,024 requests** | **Yes** | 96.7% | 90 / 1,032 |
| For 1,024 requests | No | 97.9% | 24 / 995 |

The two amplify each other. A retry costs the client a task, a timer and a batch of its own, and a read that leaves its replica probably misses the other's row cache. The Rust client
now keeps the budget for `unavailable` and for refused misses. Balancing still lowers the goodput when every replica is overloaded, which is not fixed.

## The overflow queue

The detector above waits 1.5 to 3 s, so that it spares bursts. By then a node has been silent for over 0.5 s, the clients have moved their requests to the other node, and each moved write that is then refused has an unknown outcome.
The moved requests return as a backlog, which the detector ignores. So the start of an overload was a collapse of up to 9 s.

A burst and the start of an overload look the same, so no faster detector can work. Instead, the requests that the limit would refuse now wait in a queue of their lane, from the first long delay on. That needs no evidence, since a wait loses nothing.
The decision comes later, from whether the queue grows. The queue also returns what the limit has withheld in excess, so the threads stay busy however noisy the delay is.

`workloads/overload_ten_times.toml` at multiple 1.5 offers 108,000, 216,000, 432,000 and 1,080,000 requests a second to two nodes with one core each. These single runs shared their host with compilers, and its speed varied by a factor of two within a run.

| Version | Mean goodput at 4 and 10 times, thousands | Highest get p99 of a second there | Unknown writes |
|---|---|---|---|
| The detector | 155; 160 | 14.5; 3.1 s | 44,295 |
| The same, with [shares for all pools](priority-inversions.md#shares-instead-of-priorities) | 131; 284 | 15.0; 1.9 s | 102,877 |
| A queue of validated requests, above 40 ms | 68; 200 | 15.1; 4.8 s | 218,735 |
| **Requests leave their batch before validation and stay encoded**, above 20 ms; the client stops retrying | 179; 209 | 0.37; 0.35 s | 0 |
| And prefaulting at nice 10 | 168; 261 | 0.16; 0.16 s | 0 |
| The same above 60 ms | 287; 246 | 2.9; 1.0 s | 0 |
| And a limit that halves with every 15 ms | 321; 296 | 3.4; 1.4 s | 0 |

- **The first queue made it worse.** Validating a request, keeping it and freeing it cost so much that at five times the capacity this alone filled the core, and 170 MB of new heap cost another half second of CPU time.
- **The first touch of memory explained most swings of the goodput.** On this virtual machine it takes 2.6 ms for each MB, and the two prefaulting threads took up to two thirds of a node's core for seconds. The heap of this workload grows throughout.
- **A low target costs goodput.** A batch has a large fixed cost, which a longer queue spreads. At 20 ms, 108,000 requests a second on cold caches became an overload, which the detector had served without a failure.
  At 60 ms a get's median was up to four times the target. The target is now 30 ms, and the queue releases 256 requests at a time instead of one batch.
- **The 1,024 retried requests were the slowest 1%.** Each competes with its tenant's new requests, and succeeds after seconds. Once more than those are throttled, the Rust client retries none for a second.

Three alternating runs of each version on a quiet machine, without link-time optimization, and with the final rules and the pools' shares. None had a violation.

| | The detector | The overflow queue | Required |
|---|---|---|---|
| Worst second's share of the best goodput at 4 times | 53, 38, 68% | 72, 63, 64% | **85%, missed** |
| The same at 10 times | 78, 34, 53% | 64, 71, 75% | **85%, missed** |
| Mean goodput at 4 times, thousands | 371, 287, 354 | 360, 337, 319 | |
| The same at 10 times | 370, 313, 318 | 277, 356, 351 | |
| Highest get p99 of a second at 4 times | 1.6, 6.4, 2.3 s | 1.5, 2.9, 1.5 s | **0.5 s, missed in 2 or 3 of 10 seconds** |
| The same at 10 times | 0.5, 8.7, 4.5 s | 0.55, 0.52, 0.96 s | **0.5 s, missed in 1 of 10 seconds** |
| Unknown writes | 0; 2,032; 28,730 | 0, 0, 0 | Met |
| Watch delivery p99 of the run | 1.0, 6.6, 2.9 s | 0.37, 0.40, 0.38 s | |
| Failed gets end after the overload within | 1, 2, 1 s | 1, 1, 1 s | Met |

The remaining swings of the goodput were not traced. The slow seconds in the middle of an overload are probably a lane whose overload has lapsed: the client's throttle leaves an excess of a ninth,
which is below the eighth that starts the next, so requests wait for up to 5 s. A shorter wait after a recent overload is the next thing to try.

| Not built | Why |
|---|---|
| One fair queue for the whole node, from which the threads pull | It would divide each batch by tenant level, and the batch's fixed cost is the largest at the moment of overload |
| The overflow queue for HTTP and unary calls | They keep the timer's detector. Their connections bound their number |
| The outage's backlog in the same queue; one permit for each request | Not attempted. The pacer, the backlog's permit and the semaphores remain |

## Many connections on one prefix

A commit woke all of a topic's connections at once, and each get waited behind them. They are now woken 16 at a time, and more when the threads' queue is long, so that they keep a quarter of saturated threads.
One node with one request thread had 3,333 server-sent event streams on one prefix, with values of 1 kB, in three alternating runs of 4 s for each rate. Both versions delivered the same events a second.

| Writes a second | Another tenant's HTTP get p99 before, ms | After |
|---|---|---|
| 0 | 5.4, 5.5, 4.7 | 2.3, 2.7, 3.0 |
| 4 | 47, 59, 58 | 19, 20, 6.5 |
| 40 | 80, 86, 118 | 3.0, 2.4, 2.6 |

The target of twice the p99 without writes is missed at the lower rate. That phase has the connections' first events, which may cost more; it was not traced. Thousands of connections on different prefixes of one tenant are still woken at once.

With 10,000 streams on three nodes with their default cores, on a quiet machine, **the target is still missed**. The phases of 3 s alternated between 5 writes a second and none, and every event arrived.

| The least wakes in a turn; thread time for each further one | Another tenant's HTTP get p99 with writes, ms | Without |
|---|---|---|
| **16; 80 µs**, as built | 3.9, 3.8, 3.5, 4.6 | 0.9, 1.4, 1.5 |
| 16; 200 µs, on another machine | 2.7, 3.4, 3.0 | 1.3, 1.3 |
| 4; 200 µs, there | 2.0, 3.2, 2.2 | 0.8, 1.0 |
| 2; 400 µs, there | 2.0, 2.0, 2.9 | 1.0, 1.0 |

Smaller turns do not reach it either, and their cost to the watches' latency was not measured, so the constants stay. With turns of 2, little of the delay can be in the threads' queue. The rest was not traced.
