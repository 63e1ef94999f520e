# R2I7: a restore in place that keeps `store` reuses txids

Status: fixed

Release 0.3 fixed the reuse, as described here. Release 0.4 also [refuses the lost txids](../txid-ranges.md).

- **Found by** an independent review of the fix of [L12](L12-restore-reuses-txids.md), on the running programs.
- **Symptom.** In format 3, a restore uploaded only the objects that differed, as an incremental sync does. Txid 2 was assigned twice, and a get at it returned another value.
- **Cause.** A copy is recognized by its URL and by the modification time of `store`, and this restore changes neither.
- **A wrong argument.** No process can detect this restore, and this file concluded that none can handle it. But an ordinary start may skip txids too.
- **Fix.** In format 3, the first write of every epoch but the store's first skips to the microseconds since 2025. So no txid is assigned twice, a fencing token never decreases, a condition on a lost version
  fails, and a watch from a lost txid gets every later change. That also covers a disk-level clone ([L17](L17-clone-passes-for-original.md)) and lost segments ([L19](L19-lost-last-segments.md)).
- **Rejected.** A skip only at a start without a predecessor misses a standby that was paused during the restore, and a handoff before the first write.
- **Cost.** After its first restart or takeover, a store's txids have 14 or more digits. The settings keep the last 8 such gaps. The skip relies on the commit clock, and on fewer than a million
  transactions per second on average since the previous one.
- **Tests.** `restore_that_keeps_the_descriptor_assigns_no_txid_again` in `crates/logkv-sequencer/tests/log/restores.rs`. Seven tests expected consecutive txids across a takeover. They now compare with the txids that were acknowledged.

## Why 0.3 refused no lost txid

In history A, a store stops at txid T, starts again and takes a write. In history B it stops at T, is copied, starts, assigns T+1, stops, is restored, starts and takes a write. The bucket, the clocks and the processes
are the same at the last start. A client then reads at T+1. In A that must succeed, since every txid from the floor to the committed one is readable. In B it must be refused.
So such a read returns the state at T. Uploading `store` again, as the manual says, tells the two apart.

The premise was a choice: no response in A holds T+1, so 0.4 refuses it in both. `crates/logkv-server/tests/api/txid_gaps.rs` shows it.
