# L12: after a restore, watches skip changes and cursors mix snapshots

Status: partly fixed

**Found by** an independent test of the documented restore, with running watches.

**Symptom.** A watch resumed after a txid that the restored store had assigned again, and missed that store's earlier changes. A scan's second page came from another history.

**Cause.** The copy continued at the backup's last txid.

**Fix.** A backup of format 3 skips the txids that its original or an earlier restore may have assigned, and refuses them ([design](../store-identity.md#txids)).
In every format, a running client stays on its store ([W2](W2-client-follows-address-into-another-store.md)), so its watch ends with an error.

The table of request IDs stored only the low half of a txid, and assumed that all were within 2^32 of the last. A retry across the gap would have been given a txid inside it, so the table now keeps the high half.

**Cost.** A restored store's txids have 14 or more digits, and are not dense.

**Other tools' copies.** In format 3, an original records a hash of its location in an empty gap, with its first write. A store whose location no gap names is a copy, and skips too.
Rewriting the object `store` therefore causes one skip, which loses nothing.

**What remains, and why no fix is possible.** Releases 0.1 and 0.2 must read a store in format 1 or 2, and they require consecutive txids. Committing the skipped txids as empty transactions would need a bound on the original's, which the copy lacks.
So in those formats a txid or a cursor that a program has saved is still accepted, until `upgrade-format 3` and one write precede the copy. A disk-level clone cannot know that it is one ([L17](L17-clone-passes-for-original.md)).

**Tests.** `restored_store_assigns_no_txid_of_its_original_or_of_an_earlier_restore` in `tests/cluster/stand_in/backup.rs`, and `copy_by_another_tool_assigns_no_txid_of_its_original` in the log's tests.

`test_restored_store_in_format_2_reuses_no_txid` in `tests/known_issues` shows what is still open, as an expected failure.
