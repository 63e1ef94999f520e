# WA53: a tenant's `last_txid` decreased while an object of the usage was damaged

Status: fixed, except for a delete that no readable archive or record has

- **Found by** reading the fix of [WA15](WA15-last-txid-decreases.md). A script on the running programs confirmed it.
- **Symptom.** After a takeover, one missing segment with an unrelated usage record made the listing's `last_txid` fall back to the put before the last delete, for every tenant. That lasted 30 s in format 5, and in format 4 until the repair.
- **Cause.** Damage replaces the sequencer's totals by an error, and the answer then had only the term's own writes, although the archive was intact.
- **Fix.** Before the sequencer publishes damage, it reads the newest readable archive and every readable record after it, and answers with the highest txid among those too.
- **Cost.** One more copy of the rows in memory, for the rest of a term that has met damage.

## What remains

The index forgets a delete with its next image, and the segment expires. If the archives and records that have its txid are then lost, no object has it, so no answer can be exact.
While damage stops the count, the earlier terms' uncounted segments are not read either. Those could be, but in format 4 the count can stop for days, and each term would read all of them again before its first listing.

| Rejected | Why |
|---|---|
| Refuse the listing | In format 4 until the repair, and after a recorded loss for ever. One field would end the listing of all tenants |
| Answer with the end of the lost range | It is the txid of no transaction of that tenant, and it decreases if the object is restored |

**Tests.** `last_txid_does_not_decrease_while_a_lost_record_stops_the_usage` in `tests/format/last_txids.rs`, which failed without the fix.
`test_last_txid_outlasts_the_loss_of_the_archive_that_has_its_delete` in `tests/known_issues` is an expected failure.

## Verdict of an independent model review

**The argument covers only a delete whose txid no object has any more.** It is sound for that. It does not cover the uncounted segments, which are intact, and no attempt at those was made.
**A fix is left to try:** `salvage_rows` reads only the archive and the usage records, and can also read the headers of the uncounted segments. Their number is bounded in format 5, where damage stops the count for 30 s.
