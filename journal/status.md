# Status of release 0.6

Release 0.5 is ba683ce8. Most figures are single runs on a shared machine, and each linked entry has its method and its other runs.

## Open bugs that lose data or answer wrongly

No recorded history showed a lost write, a wrong read or a gap in a watch ([the independent tests](independent-tests-of-release-0.6.md)). The [README](../README.md#known-issues) lists every open bug.

| Bug | State |
|---|---|
| [DL43](bugs/DL43-fence-replaces-claim-without-segment.md) | Newly found, and also in 0.5. `promote` reports a false fence if something else has deleted a claim before its first segment |
| [DL16](bugs/DL16-waiting-sequencer-trusts-old-record.md) | Wider than in 0.5: a copy of a store from before 0.5 opens once both of its markers are deleted |
| WA1, WA3, WA6, WA23, L10, L19, N3C6 | As in 0.5 |
| SE7, HG26 | Narrower. SE7 remains above 65,536 leading request IDs, and HG26 for 0.5's processes on a copy in format 6 |
| One report of a deletion that was refused and then applied | Probably the checker's own, which sent two versions with one request ID. Not confirmed |

Closed: DL38, DL39, DL42, WA7, WA13, WA53, WA63, SE1, SE15, HG4, SR1, R72 to R77, R80, R90 and the console's five faults.
A start still waits for a slow listing of the index (R74), and a sequencer's buffers do not follow `--memory-limit` (R72).

## Regressions against 0.5

| | Evidence |
|---|---|
| A sequencer's kill on saturated cores, probably | The backlog drains 1 to 2 s later in three of three pairs. At full size it took 24 s and more, against 8 s on quieter machines ([runs](full-size-runs.md)) |
| Gets on a saturated disk | A p99 of 166 to 175 ms against 93 to 124 ([runs](cost-of-release-0.6.md)) |
| Small writes beside transactions of megabytes, near the tail's bound | A p99 of 2.5 s against 0.3 ([RA1](bugs/RA1-light-tenants-wait-near-the-tail-bound.md)) |
| Gets beside an import | A p99 of 26 ms against 10, in one run ([write rates](write-rates.md)) |
| Very slow links of all nodes; one slow stripe | [RA2](bugs/RA2-full-node-links-fail-reads.md), [HG140](bugs/HG140-striped-log-waits-for-slow-heads.md) |
| A restart in format 5, possibly | It collapses in both releases. The simulator shows a longer collapse with the write rates alone |

## Targets

| Condition | 0.5 | Now | Required | |
|---|---|---|---|---|
| Restart with empty disks, one machine | 91 to over 147 s | 14 s | 31 s | Met in one run |
| Pause of the sequencer, one machine | 107 to 136 s | 13 to 14 s | 10 s | Missed |
| Restart at full size | Normal after 210 s | Warm after 60 and 87 s, but not normal within 110 s | 45 s | Missed |
| Kill of the sequencer at full size | 8 s | 24 s; over 25 s | 4 s | Missed |
| A zone returns; no fault | Failed gets | 5% and 28% on overloaded nodes; none and 0.1% | None | Missed |
| One tenant outruns its compaction | Almost no write for 37 s | 1 to 3% of its rate for 10 to 30 s; the others lose no write | Half of its rate | Missed |
| The full-size multiple | 1 | 1 at best | 2 | Missed |
| Its write p50 | 322 ms | 268 and 328 ms; 202 to 208 on one machine with 24 stripes | 215 ms | Missed |
| Nodes' CPU time for a request: at full size; in memory | 49; 14.3 µs | 57 to 62 on slower machines; 13.1 to 13.6 µs | 28; 8 µs | Missed |
| One machine at multiple 1.5: get and write p99 | 12 to 62; 276 to 414 ms | 8 to 13; 261 to 270 ms | 5 and 250 ms, at 2 | Missed |
| The same beside preempted cores | 54 ms | 25 ms, without a failure | 20 ms | Missed |
| One machine on disk at 0.35, with a fifth of the keys | 93 to 97% of the gets succeed | 92 to 95% | 99.9% | Missed |
| CPU time for an HTTP get | 45 µs | 41 to 50 µs | 25 µs | Missed |
| An uncontended conditional write | 12 ms slower than a put | Equal, in virtual time | 1 ms | Met there |
| Requests for a month at 100 writes/s | $2,220 | $935 to 982, for 2 to 5 ms at the median and 7 to 13 at p99 | $1,000, for 10 ms | Met at the median |
| The same at multiple 1.5 | $5,070 | $4,050 | $4,000 | Missed |

Not started, and so not measured: relays and 500 nodes, the single queue against overload, the loading beside two slow nodes, history on disk, compaction by range, hot tenants in Python and TypeScript,
the fast log's product code, prefix conditions, the job queue, the feed of all tenants, digests, aggregates, other clouds, the comparison with peers, and the manual.

## What exists for the next steps

- [Format 6](format-6.md) is designed for all planned work. A cluster of 0.5 upgrades and rolls back under load.
- [The fast log](fast-log.md) has four models, which found five flaws in the first protocol, and the stand-in has the profile `zonal`.
- [The row index](row-index.md) has a design. Its estimated gain is 2.7 µs, so it will not reach 8 µs alone ([CPU time by purpose](cpu-by-purpose.md)).
- `logkv-simulator --capacity` fails on 0.5's recovery, and `benchmarks/machines` runs the full-size layout.

## Next, in order

1. Trace the two regressions on saturated cores and disks. Each shows on one machine within a minute.
2. End the loops of overload that [the runs at full size](full-size-runs.md) list: a backlog evicts the rows, the disk's depth falls when threads are late, and stream threads starve.
   Background polls are measured but not bounded, and two [priority inversions](priority-inversions.md) remain.
3. Keep the sequencer's uploads from starving its feed and its control connections, and then restore a6541a98, for the pause.
4. Sizes are taken from compactions, and are [not incremental](size-measurement.md). The rise of the get p99 from 0.4 to 0.5 is not traced.
5. Keep the stand-in's log in memory in runs on separate machines, and run 0.5 on the same machines as a control.

## Size

Lines of Rust in the product's crates, without tests, models and benchmarks, and the constants of type `Duration` and the assertions among them:

| | Lines | Timing constants | Assertions |
|---|---|---|---|
| 0.5 | 106,675 | 467 | 53 |
| Now | 109,143 | 488 | 63 |

Backups, copies and promotion have their own crate. The compute crate's import cycle and `Appender` are not divided yet.
