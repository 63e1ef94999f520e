# WA23: a restored store and its backup could assign one txid

Status: fixed, except for a copy that release 0.4 last wrote

- **Found by** an independent model test of the fix of [WA1](WA1-forced-promotion-reuses-lost-txids.md).
- **Symptom.** The store is itself a restored or promoted copy, and the backup precedes its first write, or its upgrade from 0.4. Both then took the upper lane. In one run a txid named two writes after 77 handoffs of both, and in another after 5.
- **Cause.** A copy took the lane opposite to that of the last copied txid, and not to the lane that its source will use.
- **Fix.** If the source is an opened copy, each run of `logkv backup` records that source's lane in the high 64 bits of its `run_id`. Opening and promotion keep that ID, and `CopyRecord::select_lane` returns the opposite lane.
- **Cost.** Such a run reads the source's state once more at its start, and its ID has 64 random bits instead of 128.
- **Not built.** A new field: a record is a MessagePack array, whose length release 0.4 checks. Keeping a store that 0.4 has opened in the lower lane: it would share that with its own source for good.
- **What remains.** A run of release 0.4 records no lane, so its copy of a restored or promoted store can still take that store's lane. One `logkv backup --incremental` before the copy is opened corrects it.
  `test_restored_store_and_its_copy_without_recorded_lane_use_different_lanes` in `tests/known_issues` is an expected failure. It hides the source's records from the backup, which then writes what 0.4 does.
- **Why the copy cannot correct it.** Let R be a restored backup of S that has not started, and let 0.4 copy each at that state. Both copies have the same log, claims and settings, and a record with a new random `copy_id` and `run_id`.
  The one of S must take the upper lane, and the one of R the lower. Only the record's `source` differs, and it says nothing of that bucket's lane. Reading it there fails just when a restore is needed, and needs the source's credentials.
  Once R has started, its segment with `OpenCopy` would tell the two apart, until the retention deletes it. That partial search was not built.
- **Independent review: that is no proof.** Since WA29, the copy of an unstarted R takes the upper lane too. A promoted R differs from S by its promotion's claim, which is never deleted. So most of what remains is fixable.
- **Tests.** `backup_of_an_opened_copy_without_writes_gets_the_opposite_lane` and `copy_takes_the_lane_opposite_to_the_source_lane_in_its_record`.
