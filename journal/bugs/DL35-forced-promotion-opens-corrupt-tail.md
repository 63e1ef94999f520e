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
