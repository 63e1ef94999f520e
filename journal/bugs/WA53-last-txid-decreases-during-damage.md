# WA53: a tenant's `last_txid` decreased while an object of the usage was damaged

Status: fixed. An upper bound is marked in the response

- **Found by** reading the fix of [WA15](WA15-last-txid-decreases.md). A script on the running programs confirmed it.
- **Symptom.** After a takeover, one missing segment with an unrelated usage record made the listing's `last_txid` fall back to the put before the last delete, for every tenant. That lasted 30 s in format 5, and in format 4 until the repair.
- **Cause.** Damage replaces the sequencer's totals by an error, and the answer then had only the term's own writes, although the archive was intact.
- **Fix.** Before the sequencer publishes damage, it reads the newest readable archive and every readable record after it, and answers with the highest txid among those too.
- **Cost.** One more copy of the rows in memory, for the rest of a term that has met damage.

## What remained

The index forgets a delete with its next image, and the segment expires. If the archives and records that have its txid are then lost, no object has it, so no answer can be exact.
The second fix, below, has two more cases.

| Rejected | Why |
|---|---|
| Refuse the listing | In format 4 until the repair, and after a recorded loss for ever. One field would end the listing of all tenants |
| Answer with the end of the lost range | It is the txid of no transaction of that tenant, and it decreases if the object is restored |

**Tests.** `last_txid_does_not_decrease_while_a_lost_record_stops_the_usage` in `tests/format/last_txids.rs`, which failed without the fix.
`test_last_txid_outlasts_the_loss_of_the_archive_that_has_its_delete` in `tests/known_issues` was an expected failure.

## Verdict of an independent model review

**The argument covers only a delete whose txid no object has any more.** It is sound for that. It does not cover the uncounted segments, which are intact, and no attempt at those was made.
**A fix is left to try:** `salvage_rows` reads only the archive and the usage records, and can also read the headers of the uncounted segments. Their number is bounded in format 5, where damage stops the count for 30 s.

## The second fix

At a term's first damage, a task reads the earlier terms' uncounted segments and skips the damaged ones. It reads whole segments, as the count does, since a header has only the tenants' hashes. It runs beside the recorder,
so it delays neither the damage's report nor the recording of a loss. `read_last_txids` waits for it for 5 s, and is then `unavailable`. A failed read continues from the last segment.

- **Cost.** In format 4, each term reads every segment since the damage began, and the listing of tenants is `unavailable` until it has. That time was not measured for a long backlog. In format 5, such segments are read twice.
- **Remained.** The segments that a lost record had counted are not read again, although they may be intact. That was not tried: format 5 records their usage as lost after 30 s, and lets them expire.
  If an epoch's first segment is lost, a listing finds the previous epoch's end, and can stop at a second lost segment there.
- **Test.** `last_txid_has_the_deletes_that_damage_leaves_uncounted` in `tests/format/last_txids.rs` has a delete in each of two terms, and loses the segment that links them. Without the fix, it got the txid of the put before the delete.

## The third fix: an upper bound

Both fixes read whatever was readable, and answered as if that were all. A sequencer cannot know which tenants a lost object had, so each answer below the loss could be too low, and a caller that exports
only the tenants with a newer `last_txid` would miss a delete. The two options that the first fix rejected are each safe, and together they cover every case. Both readers of salvage are removed.

| State of the usage | `last_txid` |
|---|---|
| Damaged for under 30 s, so the object may return | The listing is `unavailable` |
| Damaged for longer, in format 4 | At least the last txid before the term, or that of the last count. It is exact again after the repair |
| With a recorded loss | At least the last txid before the term that recorded the loss, until the tenant's next write |

A term finds only the usage of earlier terms lost, so that txid bounds every lost delete. Its next record stores the bound, as the empty size of the row `_lost_txid`, so a takeover does not raise it.
A loss clears every size, and thus the previous bound. The row needs no new field, and 3b583c92 computes the same archives with it. A store with an earlier loss gets its bound at the first start of this code.

- **Cost.** After a loss, every tenant without a later write shows the bound, also one whose former answer happened to be exact. The listing is `unavailable` for the first 30 to 40 s of damage, which it was not before. An independent model test showed that each takeover repeats that wait while the damage lasts, as it can in format 4.
  In format 4 the bound rises with each takeover, and the repair lowers it to the exact txid.
- **Not built.** Reading the segments again that a lost record had counted would keep some answers exact. It fails once they have expired, so it needs the bound too.
- **Tests.** `last_txid_is_not_below_a_delete_that_only_a_lost_archive_had` replaces the expected failure, and loses the archives twice. The three earlier tests of damage required the exact txid of a tenant that the lost object happened to lack.
  Their successors in `tests/format/last_txids.rs` require the bound, the exact txid after a later write and after the repair, and the same bound after a takeover.
  In a later build without the stored bound, the test of the lost archive and that of the takeover failed.

## Release 0.6

The third fix was safe, but a caller could not tell a bound from an exact txid, and three tests had to give up the txids that the store still knew.

- `last_txid` stays the upper bound, since a program that exports the tenants with a newer one must miss no delete. `last_known_txid` is set only beside a bound, and is the latest transaction that the index or the usage has.
- The sequencer appends the known txids to its reply. A node of 0.5 ignores them, and a sequencer of 0.5 sends none, so the mark needs both to be upgraded, but not format 6.
- Making it exact is impossible once the only object with a delete's txid is lost. A flag alone would not have restored the tests.
- **Tests.** The three again require the txid of the delete, as `last_known_txid`, and also the exact bound. They run in format 6, where damage stops the count for 30 s instead of until the repair. So the first one restores the record within that time.
