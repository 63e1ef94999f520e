# Status of release 0.6

Release 0.5 is ba683ce8. Most figures are single runs, and each linked entry has its method and its other runs.

## Open bugs that lose data or answer wrongly

No recorded history showed a lost write, a wrong read or a gap in a watch or a feed ([the independent tests](independent-tests-of-release-0.6.md)). [known-issues.md](../docs/known-issues.md) lists every open bug.

| Bug | State |
|---|---|
| [DL43](bugs/DL43-fence-replaces-claim-without-segment.md) | Needs another program to delete a claim. The lost writes are fixed in format 6, and remain in format 5. Stale reads after a handoff remain in both, from reading |
| [DL16](bugs/DL16-waiting-sequencer-trusts-old-record.md) | Wider than in 0.5: a copy of a store from before 0.5 opens once both of its markers are deleted |
| WA1, WA3, WA6, WA23, L10, L19, N3C6 | As in 0.5 |

Found and fixed in the fast log's model: during the takeover of a store whose location had changed, a reader could accept a late upload that the end record then omitted. A follower's lag now covers the unpacked writes.

## Regressions

| | Evidence |
|---|---|
| The write p99 at full size | 758 ms, against 395 before compaction by range and history on disk. The bucket receives 1,659 MB/s against 1,206. Neither is traced, and the [run](full-size-runs.md#run-11-the-multiples-on-warm-nodes) had more steal time and no link-time optimization |
| The get p99 on a saturated disk | 116 to 170 ms against 52 to 127 in 0.5, and higher in each of [three pairs](cost-of-release-0.6.md). Not traced. The median and the sequencers' peak memory are as in 0.5 again |
| Small writes beside transactions of megabytes, near the tail's bound | A p99 of 2.5 s against 0.3 in 0.5 ([RA1](bugs/RA1-light-tenants-wait-near-the-tail-bound.md)) |
| Gets beside an import | A p99 of 26 ms against 10 in 0.5, in one earlier run |
| Very slow links of all nodes, or of a sequencer with relays | [RA2](bugs/RA2-full-node-links-fail-reads.md), [RA3](bugs/RA3-relayed-writes-queue-on-a-slow-link.md) |
| A restart in format 5, possibly | It collapses in both releases |
| Hundreds of nodes on saturated cores | Each relay's hop waits for a core: a get p50 of 58 to 83 ms against 38 without [relays](relays.md) |
| A client's requests to a busy node | They wait up to 8 ms for a [larger batch](batch-size.md), whose gain is not established |

## Targets

| Scale and recovery | 0.5 | Now | Required | |
|---|---|---|---|---|
| [500 nodes](500-nodes.md) at the peak | 18% of the writes fail at a quarter of it | No failure in 34 s. Get p99 58 ms and write p99 408, with a control of 48. Each generator used about 45 nodes | The control plus 10 and 250 ms, and a hop | Missed for writes |
| The sequencer's packets there: idle; at the peak | 25,500; 77,000 at a quarter | 2,150; 36,500 with the control's 1,600 | 3,000; 35,000 | Met narrowly |
| Their cold restart: failed watches; their p99; bucket reads | 42%; none; 69,422 | None, and 101 on slower machines; 15.5 s; 42,900 | None; 9.5 s; 25,000 | Missed |
| [240 against 24 nodes](relays.md): the sequencer's packets; write p50 | 1.8; 1.15 times | 0.46; 1.07 to 1.08 times, before the last changes | 1.2; 1.05 | Met; missed |
| [Full size](full-size-runs.md): the peak; a zone's loss and return | 27,225; 58,259 failed gets | None; none | None | Met once |
| The sequencer's kill: there; on 500 nodes | 8 s | 7; 5 s | 4 s | Missed |
| Normal after its pause; after twice the peak | | 1; 2 s | 15 s | Met |
| A restart with empty disks: the last failed write; normal | 210 s | 46; 52 s | 15; 45 s | Missed |
| One machine: that restart; the pause | 91 to over 147; 107 to 136 s | 7 to 13; 4 to 5 s. One pause took 12 s on an earlier build and a busy host | 31; 10 s | Met three times |
| [Four and ten times the load](overload.md): the worst second's goodput; unknown writes | A fourfold swing; 30,151 | 63 to 75%; none, before the writes' deadlines | 85%; 0.1% | Missed; met |
| [One tenant outruns its compaction](compaction-by-range.md): its worst 5 s | Almost no write for 37 s | 99% of its rate in three runs on a quiet machine, and 0 to 36% on an overloaded one | Half | Met there |

| Speed | 0.5 | Now | Required | |
|---|---|---|---|---|
| The full-size multiple | 1 | 99.99% succeed at 1.5, with a write p99 over its limit, and 97% at 2 | 2 | Missed |
| Its write p50 | 322 ms | 244 ms | 215 ms | Missed |
| Nodes' CPU time for a request: at full size; in memory | 49 to 58; 14.6 to 15.2 µs | 52, and 35 at twice the peak; 12.5 to 12.8 µs | 28; 8 µs | Missed |
| One machine at multiple 1.5: get and write p99 | 17 to 162; 291 to 504 ms | 4.6 to 5.9; 268 to 287 ms | 5 and 250 ms, at 2 | Missed |
| One machine at multiple 2 | | 95.5% of the gets succeed, on 29 of 32 cores ([profile](cpu-by-purpose.md)) | Within the limits | Missed |
| At 1.5 with preempted cores for half of the run: get p99 | 54 ms | 10 to 11 ms | 20 ms | Met there |
| [On disk](miss-path.md#second-round) at 0.35, with a fifth of the keys | 96 to 99% of the gets succeed | 97.6 to 99.3% | 99.9% | Missed |
| A restart that keeps the disk | | 27,349 refused reads on a shared disk | None | Missed |
| [Yesterday](history-on-disk.md): bucket GETs for a get; a scan | 0.5; 2.9 | Under 0.01; about 0. Without earlier reads 0.04, and 0.2 on an overloaded host | 0.05; 0.3 | Met, scaled down |
| Uncached history: GETs for a scan; CPU time for a get | 5.8; 466 µs in this workload | 4.1; 407 µs | 4; 150 µs | Missed |
| 30,000 uncached gets/s: latest failures; get p99 | 3 to 5%; 383 ms | None; 57 ms. 22% of the uncached gets succeed, against 40% | Within the limits | Missed |
| Others' get p99 beside 10,000 connections on one prefix | 98 to 166 ms | 3.5 to 4.6 ms, against 0.9 to 1.5 without them | Twice | Missed |
| A hot tenant through Python and TypeScript | One replica | Divided from 5,000 reads/s in one client | As in Rust | Met |
| CPU time for an HTTP get | 45 µs | 41 to 60 µs | 25 µs | Missed |

| Commits, on the stand-ins | Now | Required | |
|---|---|---|---|
| [The fast log](fast-log.md#measurements): write p50 and p99 at 100; 33,400; 120,000 writes/s | 11 and 20; 13 and 21; 14 and 24 ms | 15 and 30 ms | Met, in runs of 14 s |
| With one bucket lost | 17 and 37; 19.5 and 31; 21 and 37 ms | 20 and 45 ms | Missed by 1 ms at 120,000 |
| With two lost | The slowest write took 1.2 s | 2 s | Met |
| Beside the peak mix: writes; get p99 | 17 to 21 and 29 to 41 ms; 5 to 11 ms | 15 and 30; 5 ms | Missed |
| [On separate machines in three zones](fast-log-in-three-zones.md); without one | 26 and 84; 33 and 114 ms. No failed request, but gets waited up to 6 s at the cut | One run | Run |
| Five dependent writes; one key with 20 callers | 55 ms; 61/s | 75 ms; 45/s | Met |
| [The job queue](prefix-conditions.md) with 32 workers | 71 to 73 jobs/s; 55 for only 64 jobs | 70 | Met narrowly |
| An uncontended condition | 0.6 to 0.8 ms on the fast log, and 1.5 on `instant` in a development build | 1 ms | Met on the fast log |
| Requests for a month at 100 writes/s; at multiple 1.5 | $935 to 982; $3,939 to 3,969 | $1,000; $4,000 | Met; met by 1% |
| Seeds with the fast log; a history of 30 minutes | 999 of 1,000, and [ZB1](bugs/ZB1-epoch-starts-without-a-bucket-identity.md) stops the store in the other; no violation, on eecb518d | 1,000; none | Missed by one seed; met |

| Auditors, dashboards and warehouses | Now | Required | |
|---|---|---|---|
| The feed at the peak's writes through 8 partitions: lag p99; catching up | 0.59 s; three times the peak | 1 s; twice | Met once, without reads |
| A digest | Faster than its replay, in a development build | As fast | Met |
| [Count and sum](aggregates.md) of a million cached keys | 0.32 to 0.36; 0.73 to 1.01 s | 0.5; 1 s | Met narrowly. Not run beside the peak |
| The last 10 of 200,000 versions; a cold diff | 0.8 to 2.5 ms; 4.9 to 14.5 s | 20 ms; 3 s | Met; missed |
| [Google and Azure](other-clouds.md) | Stores, backups and promotions, on a stand-in and on Azurite | | Met. Neither has run on its cloud |

Not built, since profiles suggest that they do not pay: most of the [row index](row-index.md), one buffer for a written byte, deltas built by replicas, one scheduler, and daily state runs.
Not built otherwise: a flat array of filters, one queue and one permit for reads, and bounds on background polls.

Not run: partitions, pauses and imports on 500 nodes; the loading beside two slow nodes; history at full size; and the peers. The full-size workload no longer has its slow disk.

## Next, in order

1. Trace the rise of the compactions' bytes and of the write p99 at full size, and the hot tenant's bases of 49 s with 50,000 GETs. Then run the full size with link-time optimization: twice the peak lacks 3%.
2. The kill (7 s), and the writes that cold reads displace after a restart. With 256 shards the tails stay at 55% of their bound, so a takeover refuses writes.
3. Level goodput, and one queue for reads. The get p99 on a saturated disk.
4. [ZB1](bugs/ZB1-epoch-starts-without-a-bucket-identity.md). The fast log beside the peak, and its gets that wait 6 s at a zone's loss.
5. The memory of concurrent ranges, which only their count bounds. The cold diff, [FD1](bugs/FD1-stalled-feed-consumers.md), RA1 to RA3, and seed 23000133.
6. The compute crate's import cycle. The reference is still dense, and many rows of performance.md are of earlier releases.
7. The peers, the final independent check, and 1,000 seeds of each mode.

## Size

Lines of Rust in the product's crates, without tests, models and benchmarks, and the constants of type `Duration` and the assertions among them:

| | Lines | Timing constants | Assertions |
|---|---|---|---|
| 0.5 | 106,675 | 467 | 53 |
| Now | 124,802 | 568 | 93 |
