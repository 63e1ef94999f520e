# WA23: a restored store and its backup can assign one txid

Status: open

- **Found by** an independent model test of the fix of [WA1](WA1-forced-promotion-reuses-lost-txids.md).
- **Symptom.** The store is itself a restored or promoted copy, and the backup precedes its first write, or its upgrade from 0.4. Both then take the upper lane. In one run a txid named two writes after 77 handoffs of both, and in another after 5.
- **Cause.** `TxidRange::new` gives a copy the lane opposite to that of the last copied txid, and not to the lane that its source will use. The backup could record the latter.
- **Test.** `test_restored_store_and_its_backup_take_different_lanes` in `tests/known_issues`, an expected failure. It checks the lanes, since a collision needs chance.
