# Measurements of release 0.1.0

The full runs behind the rows of [docs/performance.md](../docs/performance.md) that are marked 0.1.0, and the first runs after that release.

Unless a section says otherwise, the machine is a 32-core AMD EPYC virtual machine with 125 GiB. It runs the generator, the bucket stand-in (profile
`reference`) and the cluster with default settings. The bucket and the disk caches are on tmpfs. [benchmarks.md](../docs/benchmarks.md) describes the method.
No run on real processes had a wrong answer.

The figures are of release 0.1.0, except those under [Data larger than memory](#data-larger-than-memory) and the first tables of
[The peak mix](#the-peak-mix) and [Throughput on separate machines](#throughput-on-separate-machines).

## The peak mix

Multiple 1 is 120,000 writes/s, 600,000 reads/s, 50,000 watches and one audit replay at a time, over 40,000 tenants and 5 million keys. The target is
multiple 2 within every limit for 10 minutes. **It is missed**, and this version is slower there than release 0.1.0. Commit 7d08471, alternating with that release on one machine
([every run](peak-ablations.md#against-release-010)):

| p99, ms | Limit | Multiple 1.5, 120 s | 1.5, 240 s | 2, three runs of 30 s | The same with 0.1.0 |
|---|---|---|---|---|---|
| Get | 5 | 4.0 | **8.6** | **67, 72, 8,913** | **15, 28, 1,278** |
| Write | 250 | 234 | 244 | **354, 317, 3,129** | **259, 317, 2,277** |
| Watch delivery from the acknowledgement | 20 | **22** | **29** | **76, 151, 2,818** | **27, 39, 561** |

The slowest run of 0.1.0 was the first use of the machine's memory. Release 0.1.0 passed multiple 1.5 for 10 minutes, in one run. Its two runs at 1.75 stopped at the benchmark's memory reserve
([partly freed huge pages](memory-tier.md#memory-that-no-process-reports)).

```sh
logkv bench --workload workloads/peak.toml --multiple 1.5
logkv bench --workload workloads/peak.toml --multiple 1 --duration 120s
```

Commit 182925b, on an otherwise idle machine. Multiple 1 gives the ranges of three runs of 120 s, alternating with the [baseline](baseline.md) commit; the
others are one run each. Times are in milliseconds.

| | Limit | Baseline, multiple 1 | Multiple 1 | 1.5, for 10 minutes | 1.75, stopped after about 8.5 | 2, for 100 s |
|---|---|---|---|---|---|---|
| Success | 99.9% | 100% | 100% | 100% | 100% | 100% |
| Get p50 | | 6.5-12 | 1.3 | 1.5 | 1.7 | 2.1 |
| Get p99 | 5 | 109-188 | 2.2-2.3 | 3.7 | 4.9 | **25** |
| Get p99.9 | | 255-393 | 4.7-7.0 | 10 | 12 | 71 |
| Scan p99 | 50 | 109-189 | 2.3-2.4 | 3.9 | 5.2 | 25 |
| As-of get p99 | 1,000 | 87-140 | 2.3-2.4 | 4.2 | 5.7 | 29 |
| Write p99 | 250 | 279-332 | 222-223 | 228 | 229 | **270** |
| Watch delivery p99 | 270 | 537-1,565 | 226-227 | 236 | 238 | **283** |
| The same, from the acknowledgement | 20 | 295-1,311 | 9.7-10 | 15 | 17 | **29** |
| Replay, MB/s (paced under contention) | | 110-166 | 198-201 | 179 | 168 | 130 |
| Cores of the compute nodes | | 15.7-16.2 | 10.1-10.2 | 12.6 | 13.5 | 15.4 |
| Cores of the sequencers; the bucket; the generator | | 1.0-1.1; 1.2-1.3; 4.7-4.9 | 1.2-1.3; 0.9; 4.2 | 1.5; 1.1; 5.6 | 1.5; 1.2; 6.2 | 1.6; 1.5; 7.0 |
| The nodes' memory; their memory caches, GiB | | 11 | 46-47; 36 | 48; 37 | 49; 38 | 49 |
| Cache hit ratio | | | Over 99.999% | Over 99.999% | Over 99.999% | |
| Bucket PUTs/s; reads/s | | | 191; 78 | 259; 95 | 299; 106 | |
| Price of the requests per month | | | $2,600 | $3,520 | $4,060 | |
| Bytes written; stored, per byte of log | | | 3.9; 3.2 | 3.3; 2.9 | 3.2; 2.7 | |

The baseline keeps its cached layers on tmpfs instead of in its own memory. A retention of 30 s rewrites every live key each 40 s, which is why these runs
write and store more than the [90-day extrapolation](../docs/capacity.md).

**These figures need a quiet host whose memory has been used before.** In the first 45 s on the same new virtual machine, multiple 1.5 had a get p99 of 50 ms and a write p99 of 274 ms.
On machines whose host was busy, multiples 1.25 to 1.75 had a get p99 of 8.5-33 ms, and 1.75 was overloaded on the slowest. The plot is of an earlier commit on such a machine, at multiple 1: get p99 22 ms, write p99 823 ms.

![The peak mix, second by second](images/peak.png)

The p99.9 figures include flushes and compactions. A split stalls its shard's reads, mostly for 0.5-1.5 s and at most for 3.5 s: `workloads/faults/split.toml` split 18 shards in 120 s at
multiple 1, with no failed request and a get p99 / p99.9 of 43 / 1,368 ms ([journal/placement.md](placement.md#splits-under-load)). [Handoffs](#failover) and the
[degraded bucket](#index-stall-and-a-degraded-bucket) are below. [journal/commit-hedging.md](commit-hedging.md) compares the cut and hedging policies.

### Roofline

The measured costs are from a profile of the plotted run, which predates the [interleaving of reads](interleaved-reads.md). The bounds are **estimates** from this machine's costs: 340 ns for a dependent cache miss, 23 ns for each independent
cache line, 13 GB/s for a warm copy, 1.25 GB/s for a write to tmpfs, and 12 µs for a socket call that wakes its peer. A batch has about 34 requests. The machine has no cycle counters.

| Stage | Per | Cores | Measured, µs | Bound, µs | What the bound counts |
|---|---|---|---|---|---|
| Client library | Request | 0.83 | 1.2 | 0.2 | One copy, two allocations |
| Client's sockets and HTTP/2 | Request | 1.03 | 1.4 | 0.95 | Two system calls per batch, two copies of 1.5 KB |
| Node's sockets and HTTP/2 | Request | 1.77 | 2.5 | 1.0 | Two system calls per batch, one copy of 1.9 KB |
| Node's wakeups | Request | 0.85 | 1.2 | 0 | Threads that never sleep |
| Decoding, authorization, encoding of writes | Request | 0.56 | 0.8 | 0.15 | One pass over 260 B |
| Barrier, in nodes and sequencer | Request | 0.59 | 0.8 | 0.2 | Four system calls per node and millisecond |
| Row cache and responses | Read | 0.89 | 1.5 | 0.45 | 18 cold lines, one copy |
| Gets from the tail or layers | Get | 0.74 | 1.3 | 0.35 | Five misses and 18 lines, for a sixth of the gets |
| Scan of 20 rows | Scan | 1.05 | 58 | 11 | 360 lines of values, 100 of blocks |
| Sequencing, with its links | Write | 0.96 | 8.0 | 1.0 | Five copies and two checksums of 1.2 KB, one miss |
| Layer transfers and the bucket | Write | 1.84 | 15 | 5 | 4.8 KB written to tmpfs, 8 KB through sockets |
| Feed and tail, in both replicas | Write | 0.82 | 6.8 | 1.8 | Two copies, two checksums, four misses |
| Flush and compaction | Write | 0.49 | 4.1 | 1.3 | Three cold copies |
| Watch delivery, in nodes | Event | 0.27 | 2.1 | 0.8 | One cold copy, one miss |

These stages take 12.7 cores, and their bounds 3.7. The generator's own work and checks take 2.6 more. Three things limit the multiple:

- **Utilization.** The get p99 passes 5 ms when the request cores are about 70% busy, and the other cores are then 87% busy. Multiple 2 needs an estimated 3 of 25 cores less
  ([journal/core-placement.md](core-placement.md)).
- **The fixed cost of a batch.** Sockets, wakeups and barriers are a third of the table.
- **Cache misses** in the tail and in the values ([journal/cpu-per-request.md](cpu-per-request.md)).

## Single operations, failover and peers

`benchmarks/peers/compare.py reports --keys 200000 --seconds S` ([benchmarks.md](../docs/benchmark-programs.md#peers)), one store at a time on all 32 cores of an AMD EPYC virtual
machine, with 8 generator threads. **Each figure is one step of 2 to 8 s in one run**, so it includes little compaction and much first use of memory. A p99 is that of the step's
worst second. etcd keeps its data in `/dev/shm`, so its commits wait for no disk. SlateDB has 16 threads and no network hop. A rate is the highest step without a backlog, which means a
read p50 under 20 ms and a write p99 under 1 s; "≥" marks the last step. No run had a wrong answer.

| | logkv | Target | etcd 3.4, 3 members | SlateDB 0.18, embedded |
|---|---|---|---|---|
| The peak mix without replay, op/s and get p99 | 1.44 million at 25 ms, with the replay (above) | 1.44 million: met in rate, **missed** in latency | 54,000 at 561 ms; 45,000 at 34 ms | 180,000 at 27 ms, without watches and as-of reads |
| Durable writes/s of 1 KiB alone | 500,000 with a p99 of 350 ms; 221-227 ms after the first seconds | 500,000 at 250 ms: **missed** at the start | 39,000 at 158 ms | 40,000 had a p99 of 1.2 s, and 60,000 of 3.0 s |
| The same, of 100 B | 1 million with a p99 of 232 ms | 1 million at 250 ms: met | | |
| Acknowledgement p50 / p99 at 20,000 writes/s, ms | 184 / 212 | 195 / 225: met | 1.5 / 19 | 353 / 549 |
| The same at 120,000 writes/s | 196 / 222 | The median is **missed** by 1 ms | | |
| Server CPU per cached get | 3.2 µs at 2 million/s, sequencers included | 4 µs: met | 307 µs at 50,000/s | 18 µs at 200,000/s |
| Conditional updates of one key per second | 6 of 200 offered | | 119 of 200; 187 of 1,000 | |

logkv's first three rows and its acknowledgement at 120,000 writes/s are separate runs on 182925b: `writes.toml` for 40 s, `small_writes.toml` for 30 s and `write_latency.toml` for 20 s. They start at
the full rate, while the limit on uploads in flight still grows. In the side-by-side run on 9dceb13, logkv's mix had a get p99 of 13 ms at 1.08 million op/s and of 39 ms at 1.44 million. The other rows are from that
run, and the hot key and YCSB B to F from 3fa20c9.

| YCSB: op/s (read p50 / p99; write p99, in ms) | logkv | etcd | SlateDB |
|---|---|---|---|
| A, half updates | 600,000 (2.8 / 16; 301) | 50,000 (5.1 / 37; 32) | 50,000 (0.7 / 3.9; 500) |
| B, 5% updates | ≥ 3.2 million (2.0 / 32; 241) | 75,000 (4.6 / 76; 49) | 400,000 (0.9 / 16; 758) |
| C, reads | ≥ 4 million (13 / 115) | 90,000 (3.7 / 266) | 600,000 (0.9 / 1.9) |
| D, recent keys | ≥ 3.2 million (6.8 / 51; 254) | 75,000 (3.0 / 277; 165) | 400,000 (0.8 / 19; 602) |
| E, short scans | ≥ 160,000 (3.6 / 164; 248) | ≥ 16,000 (4.3 / 26; 17) | 80,000 (0.7 / 1.6; 483) |
| F, read-modify-write | 500,000 (3.1 / 87; 313) | 45,000 (3.6 / 37; 49) | 50,000 (0.7 / 2.0; 684) |
| All six at 20,000 op/s (E: 2,000): read p50; write p50 | 0.9-1.3; 178-186 | 1.8-2.6; 1.7-3.6 | 0.6; 209-299 |

Steps are up to a factor of 2 apart, so a store's limit may be that much higher.

logkv loses to etcd wherever a caller waits for one commit, since that is an upload instead of a local write: about 100 times in write latency, and 20 to 30 times on a hot key.
It loses to SlateDB in read latency, since a read crosses a socket and waits for a barrier. At 80,000 operations a second of YCSB E, its scan p99 is 57 ms against 1.6 ms.

### Failover

`logkv bench --workload workloads/failover.toml --duration 150s`, twice: 20 trials at multiple 1, on the 32-core machine with the bucket and the caches on tmpfs.

| Seconds until | Kill: median (range) | Pause: median (range) | All 20: median, maximum | Target | |
|---|---|---|---|---|---|
| Writes resume | 0.85 (0.77-1.29) | 1.15 (1.11-1.50) | 1.11, 1.50 | 1.2, 2 | Met |
| Latest gets resume | 0.97 (0.85-1.13) | 1.24 (1.21-1.44) | 1.21, 1.44 | | |

Neither run had a violation, or a takeover without a fault. One had no failed request. The other throttled 0.43% of its gets and 0.34% of its writes (limit 0.1%: missed),
all within 6 s around its first pause. Nine more trials on 7ff928c had a median of 0.93 s and a maximum of 1.15 s for writes, and 0.05% of the requests were throttled.

Other faults of the sequencers: at multiple 1 on the 32-core machine, one run each. No run had a violation.

| Fault | Claims | Writes / gets resume, s | Worst second's get p99, s | Failed gets / writes (target: none) |
|---|---|---|---|---|
| Planned handoff, 4 trials | 1 | 0.73-0.92 / 0.64-0.74 | 1.0-2.1 | 7,800 / 900 in one trial, throttled |
| Both sequencers killed | 1 | 1.7 / 1.7 | 3.4 | 98,000 / 20,000, throttled: missed |
| The sequencers cannot reach each other for 10 s | 1 | 1.4 / 1.3 | 1.6 | 0: met |
| The same, and 2 of 6 nodes reach only the active one | 1 | 1.5 / 1.4 | 3.9 | 0: met |
| The same, and 2 of 6 nodes reach only the standby | 2 | About 4.6, after the second claim | 7.6 | 157,000 / 18,000, throttled: missed |

```sh
logkv bench --workload workloads/faults/handoff.toml    # and sequencer_restart.toml; the first two rows are from one run with the faults of both
WORKLOAD=sequencer_partition benchmarks/cut-off-nodes target/release/logkv 6 --keys 1000000 --value-size 256   # as root
```

## Failures, overload and watches

Each figure is one run on the 32-core machine, with the bucket and the caches on tmpfs. *Full* is multiple 1 on an otherwise idle machine.
*Quarter* is `--multiple 0.25 --keys 1000000 --value-size 256` with small caches, on a shared machine.

```sh
logkv bench --workload workloads/faults/node_failure.toml --json > report.json   # and the other workloads named below
benchmarks/cut-off-nodes target/release/logkv 3 > report.json                    # as root; it does not pin threads
```

### Compute nodes

At multiple 1, one run each. The target is no failed request, and get p99 back within 5 ms after 2 s. No answer was wrong in any run. *256 B* is `--value-size 256`,
and nine nodes also have `-- --memory-size 3GiB --cache-size 2GiB`. Other tests shared the machine during some runs. [journal/node-failure.md](node-failure.md) has worse
runs with 1 KiB values, and a rolling restart.

| Fault | Values | Failed requests | Worst second: get p99 / p99.9, ms | Get p99 before; from 2 s after, ms | 5 ms after 2 s |
|---|---|---|---|---|---|
| Kill, then pause 1 of 3 (`node_failure`), on an idle machine | 1 KiB | 0: **met** | 733 for p99 | 2; 2-3 in the median of every 3 s | **Met** |
| Kill 1 of 3 | 1 KiB | 0: **met** | 274 / 322 | 6-100; 3-16, and one second of 187 | **Missed** |
| Pause 1 of 3 | 1 KiB | 0: **met** | 494 / 582 | 4-12; 3-14, and one second of 64 | **Missed** |
| It resumes | 1 KiB | 0: **met** | 709 / 889 | 5-49 | **Missed** |
| Kill 1 of 3 | 256 B | 0: **met** | 205 / 239 | 2-7; 2-7, and one second of 12 | **Missed** in 4 of 28 seconds |
| Pause 1 of 3, and resume | 256 B | 0: **met** | 512 / 569 | 2-6; 7-18, with no peak when it resumes | **Missed** |
| Cut 1 of 3 off from everything (`cut_off`) | 256 B | 0 | 492 / 561; 532 / 623 when it heals | 12-60; 11-44 | **Missed** |
| Cut 1 of 3 off from the sequencers | 256 B | 0 | 2,163 / 2,245 | 13-16; 373, then 7-14. Its watches move as soon | **Missed** |
| Kill 3 of 9 (`third_of_nodes`) | 256 B | 0 | 696 / 1,008 | 8-47; 9-22 | **Missed** |
| Pause 3 of 9 | 256 B | 0 | 4,260 / 4,719; 545 / 623 when they resume | 10-20; 2,408, 1,475, 1,171, 305, then 12-18 | **Missed** |

The pauses and cuts last 10 s. A busy cluster moves a silent node's shards only after 15 s, unless a shard has no other replica, so these runs do not include the load of that move.

![Kill and pause of one node](images/node-failure.png)
![The same with 256 B values](images/node-failure-256.png)
![One node cut off](images/cut-off.png)
![Kill and pause of a third of the nodes](images/third-of-nodes.png)

### A node's memory

At multiple 1. The limit is `--memory-size` plus half of it, or plus 2 GiB if that is more ([architecture.md](../docs/resources.md#memory)).

| Fault | `--memory-size` | Limit | Highest resident size of a node |
|---|---|---|---|
| Pause 3 of 9, 1 KiB values | 3 GiB | 5 GiB | 5.0 GiB |
| `third_of_nodes`, 256 B | 3 GiB | 5 GiB | 4.7 GiB |
| `sequencer_outage`, 256 B: both sequencers pause for 15 s | 4 GiB | 6 GiB | 6.2 GiB |

Requests fail during that outage, and many are throttled for 14 s after it. Get p99 is then 3-8 ms again.

![Memory during an outage of the sequencers](images/sequencer-outage.png)

### Index stall and a degraded bucket

| Workload | Load | Measured | Target | |
|---|---|---|---|---|
| `index_stall`: largest tail | Full | 1.19 million records | 1.2 million | Met |
| Writes back to the full rate | Full | From 10 s after the stall, no failure and a p99 of 223 ms | 10 s | Met |
| Get p99 | Full | 2.9 ms; 8 ms in the worst second | 5 ms | Met |
| `shard_stall`, 100 s | 0.1, 100 B values, a tenth of the bound, a shared machine | Tail at most 107,000 of 120,000. The other shards' writes had no failure, and a p99 of 213 ms | Other shards unaffected | Met |
| `degraded`, 70 s: write p99; get p99 | Full | 393 ms; 2.5 ms | 450 ms; 5 ms | Met |

### Overload

`overload_steps.toml --multiple 0.45 --keys 2000000`, with the cluster confined to 12 cores by `taskset` and the generator on the other 20. It predates the reserved cores and the nodes' memory limit.

| Gets offered/s | 524,000 | 786,000 | 1,048,000 | 1,310,000 | 1,571,000 |
|---|---|---|---|---|---|
| Gets served/s | 524,000 | 728,000 | 748,000 | 769,000 | 777,000 |
| Writes served/s | 108,000 | 148,000 | 140,000 | 141,000 | 154,000 |

Goodput at twice the capacity is the highest of any step (target: within 10%; met). All failures but one were `throttled`. Of the 20.3 million refused gets,
3,164 were from the least active half. The nodes' memory rose from 25 to 39 GB, partly as the caches filled. Get p99 was about 120 ms, after up to 2 s
at the onset, and was normal 2 s after the load fell. This depends on the Rust client, which refuses most of the excess itself.

![Overload](images/overload.png)

`flooding_tenant.toml`, quarter: the largest tenant adds 250,000 written keys/s, then 5,000 scans/s of 1,000 rows, beside 16 replays.

| Least active half | Failed | Get p99 | Scan p99 | Write p99 | Watch delivery p99 |
|---|---|---|---|---|---|
| Measured | 0 | 12 ms | 12 ms | 223 ms | 226 ms |
| Limit | 0.1% | 5 ms, missed | 50 ms | 250 ms | 270 ms |

72% of the flood's scans were throttled. Its writes were not, since the cluster could take them.

`write_flood.toml --multiple 0.1 --keys 500000 --tenants 4000`, with a tenth of the tail's bound, on 6 cores of a shared machine: the largest tenant
offers 200,000 keys/s. 72% of its writes were throttled, and the tail stayed below 110,000 of 120,000.

| Least active half | Failed | Get p99 | Scan p99 | Write p99 | Watch delivery p99 |
|---|---|---|---|---|---|
| Measured | 0 | 5.3 ms, missed | 5.2 ms | 213 ms | 216 ms; 9.4 ms from the acknowledgement |

![A flood of writes](images/write-flood.png)

### Watches

At multiple 1, with writes alone, for 10-32 s each.

| Workload in `watches/` | p99 from the write's scheduled time (limit 270 ms) | p99 from its acknowledgement (20 ms) | |
|---|---|---|---|
| `spread`: 50,000 over 40,000 tenants | 224 ms | 5.2 ms | Met |
| `catch_up`: 10,000 start 20 s behind | 224 ms | 5.3 ms; 25 ms in the worst second | Met; all caught up in 594 ms |
| `resume_all`: 50,000 at once | 224 ms | 5.3 ms; 11 ms in the worst second | Met; all resumed in 281 ms (target 1 s) |
| `idle_and_slow` | 223 ms | 5.3 ms | Met; no watch failed |
| `fan_out`: 20,000 on one prefix, 2 million events/s | 218 ms | 4.0 ms | Met, on 0.2 of the nodes' cores |

The generator receives events through `Client::run_watch`, and times them at its callback.

An idle watch takes at most 1.4 KB (target 2 KB; met): three nodes with 440,000 of them had 630 MB of resident memory in all.

## History, cold reads and hard shapes

These figures predate the reserved cores and the read-ahead of scans. Real processes on the `reference` profile, on a shared 32-core AMD EPYC virtual machine, with the bucket on tmpfs unless noted. One run each
unless a range is given. [capacity.md](../docs/capacity.md) has the commands of the first table and the costs by key count.

| Cold read | Measured | Target | |
|---|---|---|---|
| Replay of a 640 MB tenant, three runs | 426-436 MB/s; 265-288 MB/s including a restart of every node | 200 MB/s | Met |
| Bytes read per byte of that tenant | 1.2 (1.3 for a 1.8 MB tenant, on the simulated bucket) | 2 | Met; missed by the first replay of a tenant of a few kB, which reads directories |
| First get on a new node once it is ready, p50 | 283 ms after recent images; 365 ms with deltas only | 300 ms | Met; missed. Four dependent GETs of 78 ms |
| Get / scan of 100 rows at a random txid, p99 | 547 / 609 ms | 1 s | Met |

A killed node is ready again after about 0.5 s, which the first get excludes.

`logkv bench --workload workloads/shapes/NAME.toml OPTIONS`, with 0.2-2 GiB of memory cache per node. No run had a violation or a failed request.
Runs marked * were on 6 cores of a busy machine.

| Shape | Options | Measured | Limit | |
|---|---|---|---|---|
| `queue`, 3 million deletes | | Head scan p50 2.1 ms, p99 6.5 ms | 50 ms | Met. A new replica's first scan takes up to 1.9 s |
| `many_versions`*, 10 million | `--duration 15s` | p99: get 4.0 ms, scan 3.6 ms, as-of get 249 ms | 5 ms, 50 ms, 1 s | Met |
| `old_key_watch`* | `--duration 12s` | 100 watches catch up over 5 million writes: p50 0.8 s, p99 1.5 s | 2 s | Met |
| `small_tenant_replay`*, not cached | `--keys 500000 --duration 20s` | p50 175 ms, p99 379 ms | 1 s | Met |
| `large_values`*, 1 MiB | `--keys 500 --multiple 0.25 --duration 50s` | p50 / p99: write 182 / 303 ms; get 2.9 / 211 ms, with 9% cache misses | Success | Met |
| `large_tenant`, 20% | `--keys 400000 --multiple 0.2 --duration 40s` | p99: get 5.5 ms, scan 5.7 ms, write 212 ms, delivery 215 ms | Those of the peak mix | Get missed |
| `long_prefix`, 600 bytes | `--keys 200000 --multiple 0.1 --duration 30s --threads 4` | p99: get 9.5 ms (under 3.4 ms in five of six sampled seconds), scan 10 ms, write 213 ms, delivery 213 ms | The same | Get missed. With one generator thread: get 28 ms, delivery 987 ms |
| `many_keys`*, 60 million, on disk | `--keys 60000000 --multiple 0.05 --duration 30s` | Memory as in [capacity.md](../docs/capacity.md); get p99 44 ms | Memory follows the setting; 5 ms | Get missed: a retention of 30 s rewrites every key each 40 s |
| `many_keys`, 200 million | `--multiple 0.05 --duration 30s --threads 6 --retention 1h -- --memory-size 2GiB --cache-size 12GiB` | 7 GiB in three nodes, and 21 GiB of disk cache; p99: get 4.7 ms, scan 5.0 ms, write 215 ms | The same | Met at this rate |
| YCSB E, two runs | `ycsb/e.toml --keys 400000 --multiple 10 --duration 12s --threads 8` | 100,000 op/s; scan p99 14-22 ms; 122 µs of node CPU per scan of 50 kB | Success | Met |

| 24-byte keys, 16-byte values; the index alone, with 256 MiB | 2 million | 20 million | 200 million | Target |
|---|---|---|---|---|
| Highest memory | 357 MB | 422 MB | 575 MB | Follows the setting: met |
| Opening a shard | 1 GET | 1 GET | 1 GET | |
| Cold get, opening included | 192 ms, 4 GETs | 197 ms, 6 GETs | 196 ms, 11 GETs | 5 dependent GETs: met, with 3 |
| Written per log byte, the log included | 3.7 | 5.6 | 7.0 | 8: met |
| Stored per log byte, the log included | 2.9 | 2.9 | 3.6 | 2.5: missed. With 1 KiB values it is 2.3 |

## Interfaces

`logkv-interface-bench` ([benchmarks.md](../docs/benchmark-programs.md#interfaces)) against `logkv up --threads 8 --memory-size 2GB --bucket-profile instant`
in `/dev/shm`, on a shared 32-core AMD EPYC virtual machine (load average 14). Ranges of three short runs. The `instant` bucket
leaves out the upload, which adds about 180 ms to a write on `reference`.

| One caller, p50 in ms | Rust client | Unary gRPC | HTTP | Python | Command line |
|---|---|---|---|---|---|
| Get, 100 B | 0.27-0.28 | 0.25-0.28 | 0.21-0.23 | 0.82-1.1 | 7.1-9.0 |
| Get, 1 MiB | 0.76-0.99 | 0.90-1.1 | 0.72-0.82 | 1.9-2.5 | 15-18 |
| Scan of 20 rows of 1 KiB | 0.23-0.29 | 0.29-0.31 | 0.23-0.30 | 1.1-1.3 | 6.7-9.0 |
| History of one key | 0.47-0.57 | 0.54-0.59 | 0.22-0.27 | 1.6-2.2 | 7.8-9.3 |
| Diff of 4 keys among 300,000 | 0.22-0.28 | 0.29-0.35 | 0.23-0.28 | 0.92-1.0 | 6.1-8.2 |
| Watch, opened one transaction back | 0.27-0.32 | 0.18-0.22 | 0.24-0.28 | 1.5-1.7 | 9.1-25 |
| Put, 100 B | 8.0-8.4 | 7.7-8.2 | 8.1-8.2 | 8.0-8.1 | 9.0-32 |
| Put, 1 MiB | 5.8-6.2 | 5.3-6.2 | 5.5-6.2 | 9.9-11 | 41-44 |
| Transaction of 100 keys | 8.0-8.3 | 8.0-8.1 | 8.1-8.4 | 7.8-8.0 | 9.7-24 |

| One caller, 50,000 cached values of 1 KiB, MB/s | Rust client | Unary gRPC | HTTP | Python | Command line |
|---|---|---|---|---|---|
| Scan | 468-729 | 530-715 | 441-506 | 273-318 | 125-154 |
| Diff | 456-857 | 533-650 | 437-566 | 167-310 | 166-173 |
| History | 582-766 | 614-662 | 612-711 | 116-151 | 167-185 |
| Export |  |  |  |  | 191-221 |
| Import |  |  |  |  | 239-278 |

The command line's figures include a pipe and the parsing of its output. On `reference`, `logkv import` takes 0.70-0.73 s for those 50,000 values (70-73 MB/s, mostly round trips), 1.66 s for 300,000 (185 MB/s), and 2.5-4.0 s for a million of 100 B.
With a 16 MB cache there, an export runs at 43-106 MB/s (10-44 MB/s with 100 B values). A scan of 1 KiB values through HTTP runs at 54-68 MB/s there, or 51 MB/s with pages of 100 rows, because the node reads ahead (a Python loop, on a shared machine).

Three runs of 1 to 1.5 s on an idle machine:

| 256 callers, server CPU per request in µs | Rust client | Unary gRPC | HTTP | Target: under twice the empty handler |
|---|---|---|---|---|
| Empty handler |  | 35-38 | 18-33 |  |
| Get, uniform over 300,000 keys | 4.3 | 32-47 | 30-42 | Met: gRPC 0.9-1.3 times, HTTP 1.3-1.6 times |
| Get of an absent key | 4.3-5.7 | 40-67 | 25-41 | Met: gRPC 1.1-1.7 times, HTTP 1.2-1.7 times |
| Put, with the sequencer and both replicas | 25-34 | 71-102 | 63-76 | Missed: gRPC 1.8-2.8 times, HTTP 1.9-4.0 times. The write itself is the Rust client's column |

An HTTP get skips the router that `/livez` passes. One Python process makes 26,000-33,000 gets/s or 12,000-14,000 puts/s from 256 asyncio tasks.

### Other distributions

`logkv bench --workload workloads/shapes/NAME.toml --keys 200000 --tenants 2000 --duration 10s --multiple X --threads 4 -- --threads 16`,
with caches that hold the data. These are single, small runs; every request succeeded, with no violation.

| Workload | Multiple | Gets/s | Get p99, ms | Write p99, ms | Its limits |
|---|---|---|---|---|---|
| `uniform_reads` | 0.4 | 240,000 | 2.0 | | Met |
| `absent_keys` | 0.4 | 240,000 | 2.2 | 212 | Met |
| `moving_hot_set` | 0.2 | 110,000 | 4.3 | 214 | Met |
| `bursts` | 0.2 | 51,000; 240,000 in a burst | 3.2 | 214 | Met |
| `large_values` (200 keys of 1 MiB) | 0.3 | 118 | 5.5 | 218 | Met |
| The peak mix with `--value-size 0` | 0.2 | 110,000 | 2.2 | 210 | Met |

### Data larger than memory

`logkv bench --workload workloads/disk/NAME.toml -- --cache-dir DIR`, on a disk where `fio` makes 116,000 direct reads/s. One run each. No answer was wrong.

| Workload | Result | Limits |
|---|---|---|
| `uniform_gets`, `--multiple 0.9 --duration 9s` | 86,000 gets/s on one node, with 1.00 disk reads of 5.6 KiB each | Beyond the node's rate: 4% refused, p99 416 ms |
| `uncached_tenant` | Other tenants: get p99 2.2 ms, write p99 207 ms. The large tenant gets 70% of 12,000 gets/s | **Missed** by that tenant's p99 of 1,065 ms |
| `uncached_history`, on tmpfs and beside other load | Every latest read succeeds, and 97% of the as-of gets, with a p99 of 922 ms | **Missed** by a get p99 of 9.7 ms |
| `state_on_disk`, `--multiple 0.25 --duration 35s` | Write p99 213 ms, and 1.6 bytes written to disk per log byte and replica | **Missed**: three nodes saturate the one disk, and refuse 32% of the gets and 61% of the scans |

## Scale

Separate machines are AMD EPYC virtual machines: 8 cores for a sequencer, and 4 for each generator, bucket stripe (tmpfs) and, unless stated, compute
machine. Traffic goes through user-space tunnels, which add a round trip of 3 ms, take about half of a busy machine's used CPU, and carry 23,000-46,000 small
packets/s each way. Machines differ in speed by up to a factor of 2. Settings are the defaults, except for the threads and cache sizes of nodes on those machines.
Each figure is one run of 24-80 s; those on separate machines are of commits from 911212e to a29170d. The commands are those of [Several machines](../docs/benchmarks.md#several-machines). No run had a wrong answer.

### Cold restart

`logkv bench --workload workloads/cold_restart.toml`: 500 processes, 50,000 watches, 30,000 writes/s and 29,000 reads/s at random nodes. The sequencers restart too
with `target = "all_nodes"`. One machine has 32 cores; separate machines have 256 in all, with the nodes on 46. Times count from the kill.

| | Target | One machine | With the sequencers | Separate machines | With the sequencers |
|---|---|---|---|---|---|
| Gets resume | 10 s | 2.0 s: **met** | 4.0 s: **met** | 1.2 s: **met** | 6.5 s: **met** |
| 99% of the watches have caught up | 10 s | 6.6 s: **met** | 8.5 s: **met** | 7.1 s: **met** | 13.0 s: **missed** |
| All have | 30 s | 6.8 s: **met** | 9.3 s: **met** | 7.6 s: **met** | 15.2 s: **met** |
| Bucket reads in 60 s | 25,000 | 11,165: **met** | 16,695: **met** | 15,141: **met** | 26,832: **missed** |
| Throttled | under 1% | 0: **met** | 0: **met** | 0: **met** | 0: **met** |
| Get / write p99 after 30 s, ms | 5 / 250 | 84 / 264: **missed** | 77 / 254: **missed** | 307 / 504: **missed** | 279 / 487: **missed** |
| Failed requests | | 1.4% of the writes, throttled at the start of the load; none after the restart | 1.1%, likewise | 0 | 1,649 reads (0.07%), throttled in the first 3 s |
| Lease probes that failed; over 0.5 s | | | | 0; 0 of 1,194 | 0; 14 of 1,156 |
| Commits over 0.5 s; over 1 s | | | | 3; 0 of 8,014 | 422; 362 of 7,390 |
| Cores | | Nodes 20.2, generator 4.2, sequencers 2.2, bucket 0.4 | 19.5, 4.1, 2.1, 0.5 | Sequencer 3.3, a compute machine 1.0-2.8, a generator 2.2-3.0, a stripe 0.3-0.4 | 3.4, 1.4-2.8, 2.3-3.0, 0.3-0.4 |

- Latency misses its limits before the restart too. One machine is 75-95% busy, because each wake of one of 500 processes costs about 90 µs. On separate machines,
  the sequencer's 30,000 packets/s each way make it space each node's messages by up to 100 ms.
- With the sequencers, every tail passes through the sequencer twice. On separate machines the takeover also read 60 s of headers, which it no longer does.
- The runs on one machine are of 182925b. Two runs with the sequencers, beside other load, needed 12.6 and 13.7 s for 99% of the watches, and one of them later failed a third of its gets.
- About 4,000 of the reads on separate machines exist only with 6 stripes. Each stripe has its own `single-prefix` limit; one machine has a single bucket.
- On separate machines there are 13,466 reads at 50 nodes, 7,934 at 200 and 15,141 at 500. At 50 and 200 nodes, 99% of the watches have caught up in 8.1 and 6.7 s, and no request fails.
- The nodes on one machine take up to 27 GiB. An idle node with an empty store has 28 MB (target 50: **met**), and 41-44 MB after a million keys. An idle cluster made no PUT in 45 s.
- A node of 500 may make 8 bucket requests a second, so its shard must fit in its cache.

![Latency during a cold restart](images/cold-restart.png)
![Bucket reads by cluster size](images/cold-restart-requests.png)

### Throughput on separate machines

`workloads/peak.toml --keys 1000000 --tick 5ms`, with 14 nodes of 8 cores, 10 to 16 generators and 6 stripes. Each row is one run. The hosts were oversubscribed:
six of eight idle machines had an echo p99 of 68-105 ms. [journal/send-once.md](send-once.md) has the links' limits and the comparison with release 0.1.0.

| Load | Sequencer's bytes out per byte in | Success: writes, gets | Write p50 / p99, ms | Get p50 / p99, ms |
|---|---|---|---|---|
| Multiple 1, 256 B | 1.30 | 100%, 100% | 216 / 311 | 7.3 / 68 |
| Multiple 1, 1 KiB, without the replay | 1.11 | 100%, 100% | 225 / 369 | 8.9 / 74 |
| Multiple 1, 1 KiB | 1.11 | 99.7%, 99.6% | 226 / 983 | 8.8 / 729 |
| Multiple 2, 1 KiB | 1.31 | 99.1%, 99.0% | 258 / 1,229 | 21 / 1,147 |
| Multiple 4, 256 B | 1.32 | 99.4%, 99.2% | 240 / 2,605 | 13 / 2,228 |

Every row **misses** the latency targets. The largest tenant's reads, watch and replay all cross one pair of machines.

| Target | Measured | |
|---|---|---|
| 1 KiB writes at 70% of the link (157,000/s) | 180,000/s (80%) in a step of 5 s, with a p99 of 655 ms and 675 MB/s out. The p99 is under 250 ms up to 120,000/s. Measured with the message interval fixed at its upper bound | **Met** in rate |
| Reads at 80% of linear from 4 to 32 nodes | With 99.9% success: 2.8, 5.6 and 11.2 million gets/s (the last step) at 4, 8 and 16 nodes, and 16.0 million at 32, which is at most 71% | **Missed** |

Read scaling uses single-threaded nodes, equal tenants, 100 B values and steps of 4 s. With a p99 under 300 ms, the rates are 2.0, 4.8, 8.0 and 12.8 million (80%). Shards are spread
evenly, so the slowest node is the limit: at equal load a node's process takes 0.5-0.6 cores among 4 nodes and 0.4-1.1 among 32, where it also gets six times the packets.
`logkv verify` checks a striped store of 11.4 GB in 56 s.

![Read scaling](images/read-scaling.png)

### The sequencer's cost

`cargo run --release -p logkv-log --example sequencer_load -- --writes-per-s 30000 --barriers --seconds 3 --nodes N`, built without link-time optimization, on the shared
32-core machine. The nodes are protocol-level stand-ins that always wait for a barrier, which is the worst case. Relays exist only in this example.

| Stand-in nodes | Cores (of 4 threads) | Barriers/s | Barrier p50 / p99, ms | Socket reads, writes/s | Bytes out per byte in | Write p99, ms |
|---|---|---|---|---|---|---|
| 10 | 0.7 | 21,000 | 0.2 / 5.2 | 28,000, 24,000 | 2.0 | 226 |
| 100 | 3.3 | 149,000 | 0.6 / 2.0 | 174,000, 161,000 | 1.9 | 210 |
| 500 | 3.9 | 132,000 | 3.5 / 11 | 165,000, 169,000 | 2.0 | 228 |
| 1,000 | 3.9 | 102,000 | 6.7 / 35 | 140,000, 143,000 | 3.9 | 285 |
| 500, barriers through 4 relays | 2.0, and 2.2 in the relays | 136,000 | 3.6 / 6.5 | 38,000, 45,000 | 2.0 | 219 |

![Sequencer cost](images/sequencer-cost.png)
