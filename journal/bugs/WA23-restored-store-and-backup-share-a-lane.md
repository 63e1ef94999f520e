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

**The proof shows that the copy cannot tell its source's lane, but not that no fix exists.** Its last step assumes two lanes. No attempt at the rest was made.
**A fix is left to try:** a third part of each second's txids, for every copy whose source's lane is unknown. It is disjoint from the lanes of both S and R, so the copy need not tell them apart.
It narrows the two lanes, which the earlier commits of 0.5.0 use in full, and two such copies still share it, as in WA1.
