# Status of release 0.6

Release 0.5 is ba683ce8. Most figures are single runs, and each linked entry has its method and its other runs.

## Open bugs that lose data or answer wrongly

No recorded history showed a lost write, a wrong read or a gap in a watch or a feed ([the independent tests](independent-tests-of-release-0.6.md)). [known-issues.md](../docs/known-issues.md) lists every open bug.

| Bug | State |
|---|---|
| [DL43](bugs/DL43-fence-replaces-claim-without-segment.md) | Also in 0.5. `promote` reports a false fence if something else has deleted a claim before its first segment. No fix was built |
| [DL16](bugs/DL16-waiting-sequencer-trusts-old-record.md) | Wider than in 0.5: a copy of a store from before 0.5 opens once both of its markers are deleted |
| WA1, WA3, WA6, WA23, L10, L19, N3C6 | As in 0.5 |

Fixed in the new fast log: a `cp -r` copy of a store with outside zonal buckets deleted its source's unpacked writes, and no zonal segment was ever deleted.
The history checker's reports of a deletion that is refused and then applied are its own: it repeats the request ID with another `settings_version`. Its load is not corrected yet.

## Regressions against 0.5

| | Evidence |
|---|---|
| The sequencers' peak memory | 41 to 47% higher on disk, and 3 to 69% in memory. Not traced |
| A light tenant beside 100 heavy ones on a slow disk | Its test's bound for three nodes is 7 ms again, but a node with its own such disk waits about 12 ([disk depth](disk-depth.md#nodes-that-share-a-disk)). Nodes that share a disk need `--nodes-per-disk` |
| Small writes beside transactions of megabytes, near the tail's bound | A p99 of 2.5 s against 0.3 ([RA1](bugs/RA1-light-tenants-wait-near-the-tail-bound.md)) |
| Gets beside an import | A p99 of 26 ms against 10 in one earlier run, and the [pools' shares](priority-inversions.md) raised it from 5-6 to 6-11 ms in another workload |
| Very slow links of all nodes | [RA2](bugs/RA2-full-node-links-fail-reads.md) |
| A restart in format 5, possibly | It collapses in both releases |
| Hundreds of nodes on saturated cores | Each relay's hop waits for a core: a get p50 of 58 to 83 ms against 38 without [relays](relays.md) |

## Targets

| Scale and recovery | 0.5 | Now | Required | |
|---|---|---|---|---|
| One machine: a restart with empty disks; a pause of the sequencer | 91 to over 147; 107 to 136 s | 14; 6 s. An attempt at a load average of 140 failed | 31; 10 s | Met once |
| [Full size](full-size-runs.md): the peak without a fault | 27,225 failed gets | None | None | Met once |
| The sequencer's kill; its pause | 8 s | Normal after 7 s, beside two slow machines; 1 s after its end | 4; 15 s | Missed; met |
| A restart with empty disks | Normal after 210 s | The last failed write at 46 s, normal after 52 s | 15 and 45 s | Missed |
| A zone is cut off; returns | None; 58,259 failed gets | None; none | None | Met once |
| [240 against 24 nodes](relays.md): the sequencer's packets; write p50 | 1.8; 1.15 times | 0.46; 1.07 to 1.08 times | 1.2; 1.05 | Met; missed |
| Its packets with [500 nodes](500-nodes.md): idle; at the peak | 25,500; 77,000 at a quarter | 2,150; 36,500 with the control's 1,600 | 3,000; 35,000 | Met without the control |
| The peak on 500 nodes: failures; get and write p99 above the control | 18% of a quarter's writes failed | None; 10 and 360 ms, with partitioned generators | 0.1%; 10 and 250 ms, plus a hop | Missed for writes |
| Their cold restart: failed watches; the p99 of their catch-up; bucket reads | 42%; 25 s; 69,422 | None, and 0.2% in a second run; 15.5 s; 42,900 | None; 9.5 s; 25,000 | Missed |
| [Four and ten times the load](overload.md): the worst second's goodput; unknown writes | A fourfold swing; 30,151 | 63 to 75%; none | 85%; 0.1% | Missed; met |
| One tenant outruns its compaction | Almost no write for 37 s | 1 to 3% of its rate for 10 to 30 s | Half | Missed |

| Speed | 0.5 | Now | Required | |
|---|---|---|---|---|
| The full-size multiple | 1 | 1.5 for 35 s, apart from the write p99. At 2, 97% of the gets succeed | 2 | Missed |
| Its write p50 | 322 ms | 244 ms | 215 ms | Missed |
| Nodes' CPU time for a request: at full size; in memory | 49 to 58; 14.6 to 15.2 µs | 52; 13.0 µs | 28; 8 µs | Missed |
| One machine at multiple 1.5: get and write p99 | 21 to 32; 297 to 350 ms | 7.4 to 8.7; 283 to 287 ms | 5 and 250 ms, at 2 | Missed |
| The same with preempted cores for half of the run | 54 ms | 10 to 11 ms | 20 ms | Met there |
| One machine on disk at 0.35, with a fifth of the keys | 96 to 99% of the gets succeed | 97 to 99% | 99.9% | Missed |
| Others' gets beside 3,333 connections on one prefix | 47 to 118 ms | 2.4 to 20 ms | Twice their own, with 10,000 | Missed |
| A hot tenant through Python and TypeScript | One replica | Divided from 5,000 reads/s in one client | As in Rust | Met, without Rust's rule for delays |
| CPU time for an HTTP get | 45 µs | 41 to 50 µs | 25 µs | Missed |

| Commits, on the stand-ins | Now | Required | |
|---|---|---|---|
| [The fast log](fast-log.md#measurements): write p50 and p99 at 100; 33,400; 120,000 writes/s | 11 and 20; 13 and 21; 14 and 24 ms | 15 and 30 ms | Met alone; missed beside the peak mix |
| With one bucket lost | 17 and 37; 21 and 42; 24 and 51 ms | 20 and 45 ms | The same |
| With two lost | The slowest write took 1.2 s | 2 s | Met |
| Beside the peak mix: writes; get p99 | 31 and 143 ms; 13 ms. With all cores shared, 26 and 42 to 45 ms | 15 and 30; 5 ms | Missed |
| Five dependent writes; one key with 20 callers | 55 ms; 61/s | 75 ms; 45/s | Met |
| [The job queue](prefix-conditions.md) with 32 workers | 71 to 73 jobs/s; 55 for only 64 jobs | 70 | Met narrowly |
| Requests for a month at 100 writes/s; at multiple 1.5 | $935 to 982; $4,070 to 4,120 | $1,000; $4,000 | Met; missed |
| Seeds with the fast log; a history of 30 minutes | 490 seeds on the current protocol; no data violation, but the checker's own report above | 1,000; none | In part |

| Auditors and warehouses | Now | Required | |
|---|---|---|---|
| The feed at the peak's writes through 8 partitions: lag p99; catching up | 0.59 s; three times the peak | 1 s; twice | Met once, without reads |
| A digest | Faster than its replay, in a development build | As fast | Met |

Not built: the row index's steps 2 and 4 to 6 and most of 3, which [profiles suggest do not pay](row-index.md), so the row cache and the tail's indexes remain; the merged block index; one buffer for a written byte; the single fair queue;
bounds on background polls; history on disk; compaction by range; aggregates and newest-first history; other clouds.

Not run: the loading beside two slow nodes, and the peers.

## Next, in order

1. Less CPU time on disk. [The miss path](miss-path.md#what-stands-in-the-way) is bound by cache misses and not by futures, and 14 µs are on threads that follow the written bytes.
2. Trace [the write p99 at full size](full-size-runs.md#what-stands-in-the-way), and the bucket's 12 times the log there.
3. [The cold restart of 500 nodes](500-nodes.md#what-stands-in-the-way-of-the-cold-restart), and the gets that wait 6 s when [the fast log loses a zone](fast-log-in-three-zones.md).
4. Trace the sequencers' memory.
5. The fast log: run the remaining seeds, the largest cases of the model `quorum`, and a recorded history on the current protocol.
6. [FD1](bugs/FD1-stalled-feed-consumers.md), RA1, RA2, seed 23000133, and `logkv-simulator 3 --capacity`, which takes 21 s against its bound of 16.
7. The reference is still dense, and parts of performance.md are of earlier releases. The guide exists.

## Size

Lines of Rust in the product's crates, without tests, models and benchmarks, and the constants of type `Duration` and the assertions among them:

| | Lines | Timing constants | Assertions |
|---|---|---|---|
| 0.5 | 106,675 | 467 | 53 |
| Now | 119,856 | 548 | 83 |

The compute crate's import cycle and `Appender` are not divided yet.
