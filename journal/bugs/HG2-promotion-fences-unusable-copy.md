# HG2: `promote` fenced the only working store

Status: fixed, as is a [delayed terminal claim](HG2-delayed-terminal-claim.md)

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** Neither region served, in five cases: the destination failed the bucket's test; the copy's next epoch had expired; the bucket had once been promoted with `--through`;
  a run was paused throughout a move back (PR8); and a node started on a fenced source before its follower (PR1).
- **Cause.** The fence came first, after one HEAD of the copy's next position, which at the end of an epoch is a seal that never expires. Only the record of a promotion explained the manifests that
  `--through` leaves, and the conversion replaced that record. A run and a node each read the copy's record only once.
- **Fix.** Before the fence, the command tests the bucket, recovers the copy's state as a sequencer would, checks the objects of each open window and the index for lost segments, and copies the log up
  to the source's end. That copy replaces the HEAD. It then makes a backup a continuous copy, so that no sequencer opens it as a restore behind the fence.
- **The other cases.** The conversion deletes the manifests outside the log before it replaces the record. A run reads the record again after the source's newest claim; claims are dense, so its search
  for a free epoch then ends at its copy's terminal claim after any pause. A process that starts on a fenced bucket waits until that is a copy. `--force` fences no clone whose first claim the copy lacks.
- **A sixth case**, from a later model test: `--force --through` checked a txid above the copy's head only after the fence if the source's checkpoint was corrupt. The log is now copied first.
- **Rejected.** Listing the copy's whole log, which has 11 million segments for each day. Excusing the manifests in every gap that follows a promotion: a gap does not name its epoch.
- **Cost.** The command takes longer before the fence, by a listing of the copy's index and a HEAD for each file of the open windows. Fewer segments remain to be copied after it. A former promoted store
  has its index listed once at its conversion.
- **Tests.** `*_is_refused_before_the_fence` and `store_that_was_promoted_through_a_txid_becomes_an_intact_copy` in `logkv-index/tests/index/promotions.rs`;
  `test_promotion_that_resumes_after_a_move_back_does_not_fence`, `test_processes_that_start_on_a_fenced_source_serve_after_the_move_back` and `test_forced_promotion_does_not_fence_a_clone`.
- **The simulator** interrupted every run within its first 80 requests, so seeds 9200007 and 9200023 had no run that succeeded. It now counts most interruptions from the fence, which the preparation
  would otherwise hide, and leaves the last 3 of its 30 runs uninterrupted.
