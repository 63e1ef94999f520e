# RI1: two restores of a recently restored store assign the same txids

Status: fixed

**Found by** an independent test of the fix of [L12](L12-restore-reuses-txids.md).

**Symptom.** Both restores started at the same txid, and a history from one's txid omitted changes of the other.

**Cause.** The gap was at least 2^32. A restored store's txids are near the clock, so for 72 minutes that fixed distance applied instead of the clock.

**Fix.** The clock applies whenever it is a second ahead of the copied txids. Otherwise the length is random.

**Test.** `restores_of_a_restored_store_share_no_txid` in `crates/logkv-log/src/state/txid_gaps.rs`.
With a gap of at least 2^32, both of its restores end their gaps at the same txid.

**Later change.** Commit 06e3e0b9 removed that test. `restored_store_assigns_no_txid_of_its_original_or_of_an_earlier_restore` tests the present [ranges](../txid-ranges.md).
