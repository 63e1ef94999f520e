# DL35: `promote --force` without a source opened a copy with a corrupt unindexed transaction

Status: fixed, except for the segments after the follower's last record

- **Found by** an independent model test of the fix of [DL28](DL28-forced-promotion-opens-unusable-copy.md), on the running programs.
- **Symptom.** The command exited with 0 and no `copy_damage`. The shard's latest reads then failed with `data_corrupt`, and `--through` was no longer possible.
  With slot 0 of the last epoch missing, both `--force` and the `--through` that it advised were refused.
- **Cause.** The check read only headers. And it found the positions of the log backwards from the copy's end, through the first slot of each epoch, even of one that `--through` discards.
- **Fix.** The check verifies every transaction that the base's index lacks. It refuses a corrupt one that follows the oldest retained base, and names the txid before it. It reports an earlier one as `copy_damage`.
  If the backward search meets damage, `--through` reads the log forwards from its base.
- **Rejected.** Refusing every corrupt segment of the tail. A backup has no earlier base, so nothing could promote it, and a slice that its shard has indexed is never read.
- **Cost.** The run downloads the unindexed segments instead of their headers, 32 at a time, and searches the records for the oldest base. The starting cluster reads the same segments. The time was not measured for a long tail.
- **Tests.** Those of `promotions/damage.rs` in the index's tests.

## What remains

An independent model test of the fix showed it with a flipped bit in one of the follower's last segments. The check ends at the head of the copy's newest record, and `find_copied_head` then extends the log by a listing and one header.
No fix was tried. The check could extend the log first. `test_forced_promotion_notices_a_corrupt_segment_after_the_followers_last_record` in `tests/known_issues` is an expected failure.
