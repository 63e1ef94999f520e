# WA23: a restored store and its backup could assign one txid

Status: fixed, except for a copy that release 0.4 last wrote, whose log no longer shows that its source was restored

- **Found by** an independent model test of the fix of [WA1](WA1-forced-promotion-reuses-lost-txids.md).
- **Symptom.** The store is itself a restored or promoted copy, and the backup precedes its first write, or its upgrade from 0.4. Both then took the upper lane. In one run a txid named two writes after 77 handoffs of both, and in another after 5.
- **Cause.** A copy took the lane opposite to that of the last copied txid, and not to the lane that its source will use.
- **Fix.** If the source is an opened copy, each run of `logkv backup` records that source's lane in the high 64 bits of its `run_id`. Opening and promotion keep that ID, and `CopyRecord::select_lane` returns the opposite lane.
- **Cost.** Such a run reads the source's state once more at its start, and its ID has 64 random bits instead of 128.
- **Not built.** A new field: a record is a MessagePack array, whose length release 0.4 checks. Keeping a store that 0.4 has opened in the lower lane: it would share that with its own source for good.
- **A copy by release 0.4** has no recorded lane. A first argument said that the copy cannot correct that. An independent model review refuted it: a promoted source differs by its promotion's claim, and a started restore by its `OpenCopy`.
- **Second fix.** Without a recorded lane, `select_lane` starts from the last gap that has a lane, reads the claims and first segments of the later epochs, and changes the lane once for each copy that they open. Once the copy has written, its own gap decides.
  With the program of 0.4, a restored and a promoted source each shared the upper lane with their copy before, and no longer do.
- **Its cost.** Two GETs for each epoch since the last write of release 0.5, up to 64 at a time, at each takeover until the copy's first write. Later one GET, and none if the predecessor has written.
- **What remains.** The retention deletes the segment with `OpenCopy`. If only 0.4 has written the restored store until then, its copy by 0.4 takes its lane. One `logkv backup --incremental` of this release before the copy is opened corrects it.
  `test_restored_store_and_its_copy_without_recorded_lane_use_different_lanes` in `tests/known_issues` is an expected failure. It hides the source's records from the backup, which then writes what 0.4 does.
- **Why that copy cannot correct it.** Let S restart at the time at which R is restored from its backup, and let both then take the same requests for longer than the retention. A backup omits its source's `copy/`, and `OpenCopy` leaves nothing in a checkpoint.
  So the copies of S and R differ only in random IDs and in their record's `source`, which names no lane, and whose bucket is gone just when a restore is needed. That of S must take the upper lane, and that of R the lower.
- **Tests.** `backup_of_an_opened_copy_without_writes_gets_the_opposite_lane`, `copy_takes_the_lane_opposite_to_the_source_lane_in_its_record`, `copy_without_a_recorded_lane_differs_from_a_restored_source_without_writes` and `…_a_promoted_source_without_writes`.

## Verdict of an independent model review

**The proof shows that the copy cannot tell its source's lane, but not that no fix exists.** Its last step assumes two lanes. No attempt at the rest had been made.
**A fix was left to try:** a third part of each second's txids, for every copy whose source's lane is unknown. It is disjoint from the lanes of both S and R, so the copy need not tell them apart.
It narrows the two lanes, which the earlier commits of 0.5.0 use in full, and two such copies still share it, as in WA1.

## A third lane: built, and not kept

Every old copy by 0.4 has an unknown source lane, and so has R itself, so the rule above would put both into the third lane. The attempt gave it to R alone: to an opened copy without a gap of its own whose `OpenCopy` has expired.
Such a store started its epochs at 1,250,000 to 1,750,000 txids into its block, later epochs kept that from the previous gap, and every other store started in the first million. That needs no new rule for readers.

On the real programs, release 0.4 restored R from S, and made two copies of R after R's first segment had expired. R took the third lane, and the copy that the new program opened did not.
But the copy that 0.4 had opened, and run for a retention, took the third lane too. These shares of pairs of epochs with a common txid are from the allocator, in format 5:

| Writes per second | 1,000 | 10,000 | 120,000 | 300,000 |
|---|---|---|---|---|
| With the attempt: R and a copy that this release opens | 0 | 0 | 0 | 49% |
| With the attempt: R and a copy that 0.4 has opened, or another restore of R's backup | 0.65% | 6.3% | 62% | 100% |
| With the attempt: the pairs of [WA1](WA1-forced-promotion-reuses-lost-txids.md) | 0.32% | 3.2% | 34% | 71% |
| Without it, where all stores use those offsets: each of these pairs | 0.20% | 2.1% | 23% | 52% |

So it ends one case below about 150,000 writes per second, triples another case of the same bug, and makes every pair of WA1 1.5 times as likely to collide. In format 4, where such a store starts, a long epoch passes through the third lane's txids anyway.
A third lane of 250,000 first offsets gave 1.3%, 12%, 95% and 100% in the second row.

**No finite number of lanes separates the remaining case.** Let 0.4 restore R2 from R1, R3 from R2, and so on, each after the source's `OpenCopy` has expired. A store's own opening is in its record, but none of its ancestors' is anywhere in its bucket,
so its objects are those of a direct restore of S, had S taken the same requests and restarts. Its lane therefore cannot depend on which of its earlier epochs were openings.
Among k + 1 such stores and k lanes, some Ri and a later Rj have the same lane. A store with the objects of Rj also results if the stores between the two are only restarts of Ri. It is then Ri's direct copy, and has its lane.
