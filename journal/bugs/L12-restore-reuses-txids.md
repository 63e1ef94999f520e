# L12: after a restore, watches skip changes and cursors mix snapshots

Status: fixed

**Found by** an independent test of the documented restore, with running watches.

**Symptom.** A watch resumed after a txid that the restored store had assigned again, and missed that store's earlier changes. A scan's second page came from another history.

**Cause.** The copy continued at the backup's last txid.

**Fix.** A backup of format 3 skips the txids that its original or an earlier restore may have assigned, and refuses them ([design](../store-identity.md#txids)).
In every format, a running client stays on its store ([W2](W2-client-follows-address-into-another-store.md)), so its watch ends with an error.

The table of request IDs stored only the low half of a txid, and assumed that all were within 2^32 of the last. A retry across the gap would have been given a txid inside it, so the table now keeps the high half.

**Cost.** A restored store's txids have 14 or more digits, and are not dense.

**Limit.** In formats 1 and 2, and on another tool's copy, a txid or a cursor that a program has saved is still accepted.

**Test.** `restored_store_assigns_no_txid_of_its_original_or_of_an_earlier_restore` in `tests/cluster/stand_in/backup.rs`.

`test_restored_store_in_format_2_reuses_no_txid` in `tests/known_issues` shows what is still open, as an expected failure.
