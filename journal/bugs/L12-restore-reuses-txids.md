# L12: after a restore, watches skip changes and cursors mix snapshots

Status: fixed

Release 0.4 upgrades every copy before its first txid, and [refuses every gap](../txid-ranges.md). The rest of this file describes 0.3, in which a copy could stay in format 1 or 2.

**Found by** an independent test of the documented restore, with running watches.

**Symptom.** A watch resumed after a txid that the restored store had assigned again, and missed that store's earlier changes. A scan's second page came from another history.

**Cause.** The copy continued at the backup's last txid.

**Fix.** A backup of format 3 skips the txids that its original or an earlier restore may have assigned, and refuses them ([design](../store-identity.md#txids)).
In every format, a running client stays on its store ([W2](W2-client-follows-address-into-another-store.md)), so its watch ends with an error.

The table of request IDs stored only the low half of a txid, and assumed that all were within 2^32 of the last. A retry across the gap would have been given a txid inside it, so the table now keeps the high half.

**Cost.** A restored store's txids have 14 or more digits, and are not dense.

**Other tools' copies.** In format 3, an original records a hash of its location in an empty gap, with its first write. A store whose location no gap names is a copy, and skips too.
Rewriting the object `store` therefore causes one skip, which loses nothing.

**Why a copy in format 1 or 2 cannot skip.** Until `upgrade-format`, the earlier release must be able to continue the store. Its reader requires each header's `previous` to equal the link that it computed, and computes the last txid
as that of `previous` plus the number of directory entries. So only entries advance the txid, at 52 bytes each, and the copy has no bound on the original's txids but the clock. A checkpoint with a higher txid would pass that release's
sequencer, but not its `verify` and `rebuild-index`, which replay from an earlier one. The copy's first write must therefore get the original's next txid, and a request that names it is the same in both stores.
This was established by reading release 0.2.
An operator who needs no rollback starts the copy with `--upgrade-format 3` ([N3O5](N3O5-upgraded-copy-reuses-txids.md), [N4O1](N4O1-expiry-precedes-upgrade-of-restored-backup.md)).

**Cursors.** The cursor of a scan, a diff or a token listing names its store's identity, and any other store answers `history_expired`. The earlier releases refuse bytes after the envelope and after its last field. But they read a snapshot's
`time` only if the request names a time, and copy it into their next cursor, so the identity is a suffix of that field. They refuse only a request that repeats a time beside the cursor. Their own cursors name no store, and are accepted.
A tenant listing's cursor has no snapshot. A cursor is 47 characters longer, and a copy also refuses one whose snapshot it holds. `copy_refuses_the_cursors_of_its_original` in `crates/logkv-compute/tests/tokens.rs` shows it.

**Tests.** `restored_store_assigns_no_txid_of_its_original_or_of_an_earlier_restore` in `tests/cluster/stand_in/backup.rs`, and `copy_by_another_tool_assigns_no_txid_of_its_original` in the log's tests.
Without the gaps both fail on a reused txid, and without the comparison of the identities the test of the cursors gets pages instead of `history_expired`.

`backup_in_format_2_refuses_the_later_txids_of_its_original_once_it_is_upgraded` in `tests/format` shows the fix of 0.4.
