# DL35: `promote --force` without a source opened a copy with a corrupt unindexed transaction

Status: fixed

- **Found by** an independent model test of the fix of [DL28](DL28-forced-promotion-opens-unusable-copy.md), on the running programs.
- **Symptom.** The command exited with 0 and no `copy_damage`. The shard's latest reads then failed with `data_corrupt`, and `--through` was no longer possible.
  With slot 0 of the last epoch missing, both `--force` and the `--through` that it advised were refused.
- **Cause.** The check read only headers. And it found the positions of the log backwards from the copy's end, through the first slot of each epoch, even of one that `--through` discards.
- **Fix.** The check verifies every transaction that the base's index lacks. It refuses a corrupt one that follows the oldest retained base, and names the txid before it. It reports an earlier one as `copy_damage`.
  If the backward search meets damage, `--through` reads the log forwards from its base.
- **Rejected.** Refusing every corrupt segment of the tail. A backup has no earlier base, so nothing could promote it, and a slice that its shard has indexed is never read.
- **Cost.** The run downloads the unindexed segments instead of their headers, 32 at a time, and searches the records for the oldest base. The starting cluster reads the same segments. The time was not measured for a long tail.
- **Tests.** Those of `promotions/damage.rs` in the index's tests.

## The segments after the follower's last record

- **Found by** an independent model test of the fix, with a flipped bit in one of the follower's last segments.
- **Cause.** The check ended at the head of the copy's newest record, but `record_end` then extends the log by a listing and one header.
  `--through` also refused every txid in those segments unless the source delivered them.
- **Fix.** Once a forced run has copied what the source delivers, and before the fence, `verify_unrecorded_log` reads the rest of the copy's log, up to the end that `record_end` will find.
  So it also covers a source that accepts the fence but fails its GETs, and a repeat after a kill. `--force --through` uses the same reading to reach a txid in those segments.
- **Rejected.** Ending the log before the corrupt segment: the follower's gauge has reported those txids as recoverable, and the operator may be able to restore the object.
  Extending the first check instead: with a source, that precedes the copying, and would refuse segments beyond a gap that the run then closes.
- **Cost.** Two listings, and a GET for each unrecorded segment, which is normally under a second of the log.
- **Tests.** `corrupt_transaction_after_the_last_record_*` and `intact_transactions_after_the_last_record_are_kept`.
