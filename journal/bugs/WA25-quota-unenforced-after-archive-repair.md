# WA25: after the repair of a lost usage archive, a quota is not enforced

Status: fixed

**Found by** an independent model test of the fix of [HG16](HG16-missing-usage-archive.md).

**Symptom.** In format 5, the newest archive was lost after its segments had expired, and the sequencer changed. A tenant then stored 30 times its quota, and was billed its earlier size. That lasted until it had written as many bytes as the archive had counted for it.

**Cause.** The repair cleared every size, but the retained records restored an exact one whose `change_total` included the lost writes. The row's own total lacked them, so that size passed for current.

**Fix.**

- Totals that have lost hours discard a record's measurement if its `change_total` exceeds the row's. The rule is in `UsageTotals::add_record`, so it covers the records on both sides of the archive's end, and a measurement that an indexer reports after the takeover. The archives of a store without a loss keep their bytes.
- A size is current only if its txid is at least the row's `last_txid`. Otherwise, later writes of exactly the lost number of bytes would make the two totals equal.

**What was rejected.** Treating such a measurement as outdated when it is read. Of two at one txid, the row keeps that with the higher `change_total`, so a new measurement of an idle store would never replace it.

**Cost.** After a loss, a valid measurement is also discarded and repeated if it is recorded before the writes that it counts, as when a new term counts the earlier terms' segments. That was not measured.

**Tests.** `quota_is_checked_again_after_loss_of_archive`, `billed_size_is_measured_again_after_loss_of_archive` and `size_is_measured_again_if_later_writes_equal_the_lost_bytes` in `crates/logkv-sequencer/tests/log/usage.rs`.
