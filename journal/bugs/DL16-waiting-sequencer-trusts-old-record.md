# DL16: a waiting sequencer obeyed the record of an earlier promotion

Status: fixed, except for a root that has no object of this release, for which no fix exists

- **Found by** an independent model test of the fix of DL13, on the running programs.
- **Symptom.** After a move and the move back, the standby's root was emptied in the order of its listing. Its waiting sequencer became active without a fence, and both regions acknowledged writes.
- **Cause.** Records sort newest first, so the record `Opened` of the first move was the newest for a moment. `wait_for_promotion` accepted any such record.
- **Fix.** A store becomes a copy only after a terminal claim. So a record `Opened` is outdated if a terminal claim and later claims follow its epoch, or if the root has no claim.
- **Rejected.** Remembering the copy's ID or index: a new copy in the emptied root has another ID, and starts at index 0.
- **Cost.** One listing of the claims after a promotion.
- **Test.** `sequencer_that_waits_for_a_promotion_ignores_the_record_of_an_earlier_one`.

## A process that starts on a partly deleted copy

- **Symptom.** With `copy/` deleted, a starting sequencer replayed the copy's log and claimed an epoch, so both buckets acknowledged writes. With only `store` left, it created an empty store with the source's ID.
  A starting node served the copy's state as current.
- **Cause.** Without its records, a copy is a subset of its source, and the absence of a record meant "store".
- **Fix.** `is_store` needs positive evidence, which a deletion can remove but not add: a record `Backup` or `Opened`, the new empty object `origin`, a checkpoint, or a watermark hint.
  A terminal claim after the evidence's epoch outdates it, and a conversion deletes the marker and the hints. Without evidence the sequencer waits and reports the problem `promotion`, and a node reads no log.
- **Rejected.** A flag in a copy's descriptor: release 0.4 refuses another field, existing copies and former sources lack it, and a store may take its descriptor from a copy.
  Exiting instead of waiting: a supervisor would restart the process until the root is empty, where it creates a store.
- **Wrong guesses.** The reserve is no evidence, since a waiting sequencer creates it. Nor is a descriptor of format 3, which release 0.4 copies unchanged.
- **Cost.** One more PUT at a store's creation. A start takes a listing of the claims and a HEAD, and up to three more listings in a store without the marker.
  The first version also refused intact stores without the marker ([HG29](HG29-earlier-store-without-derived-objects-never-opens.md)).
- **What no rule can refuse.** An empty root is a new store. A root that has lost exactly the records of its follower, and kept an earlier record `Backup` with its base, equals that backup after an interrupted
  `--incremental`, and opens as a restore with its own txids. A deletion in the order of the listing removes the bases first, so it leaves no such root.
- **Tests.** `partial_copies.rs` in `logkv-sequencer/tests/log`.

## Stores that were created without `origin`

- **Symptom.** After [HG29](HG29-earlier-store-without-derived-objects-never-opens.md), a sequencer opened the continuous copy of such a store once all of `copy/` was deleted.
- **Fix.** Two marks make such a root need the evidence too.
  - A sequencer creates `origin` in the store, and only then tags the IDs of its claims. Every release copies the claims. Any tagged claim counts, so a rollback to 0.4 keeps the protection.
  - `logkv backup` creates the empty object `written-as-copy`, which covers a source that an earlier release still serves. It sorts last, so it outlasts the other objects in a deletion in the order of the listing.
- **Compatibility.** Release 0.4 ignores both objects, and the ID's bits. A store that has lost its derived objects has `origin` or no tagged claim, so it opens.
- **Cost.** A HEAD at each start of a sequencer or a backup, and one PUT. A sequencer waits up to 2 s for that, and otherwise tags nothing until its next start. A root without evidence has all its claims read.
- **Tests.** `upgraded_store_opens_without_its_derived_objects_and_its_copy_does_not`, and `copy_of_an_earlier_store_opens_only_with_its_records` in `tests/format`.

## The tests without their fixes

Later builds each lacked one part.

| Part | Tests that failed |
|---|---|
| A terminal claim outdates a record | `sequencer_that_waits_for_a_promotion_ignores_the_record_of_an_earlier_one`. It passed while only the wait lacked that rule, since the start checks it again |
| A root without records needs evidence | Five in the sequencer's `partial_copies.rs`, and the one in `tests/format` |
| The tag of claims | `upgraded_store_opens_without_its_derived_objects_and_its_copy_does_not` |
| `written-as-copy` | `copy_of_an_earlier_store_opens_only_with_its_records` |

## What remains

- **Trigger.** Release 0.4 or earlier, or 379d0ec5, has created the store. Its copy has lost all of `copy/`, and has neither `written-as-copy` nor a tagged claim: only earlier releases have written it and its source, or those objects were deleted too. A sequencer opens it without a fence.
- **Why no fix exists.** Such a copy has only objects of its source that an earlier release has written. So has that source without `checkpoints/` and `watermarks/`, which are derived, and it must open.
  The two roots can be equal in every name and byte. No rule then opens one and refuses the other, and the stored data has priority.
- **Test.** `test_copy_by_an_earlier_release_does_not_open_without_its_records` in `tests/known_issues` is an expected failure.

## Verdict of an independent model review

**The proof covers all that remains.** `is_unmarked_store` accepts only a root without a record, a base, the marker and a tagged claim, as stated.
The proof omits the modification times, by which [WA3](WA3-restored-store-resolves-lost-time.md) recognizes a copy. They do not refute it: a stopped store that another tool has moved has new times too,
and must open without its derived objects. Refusing a root with new times and no evidence would only exchange this bug for the refusal of that store.

## Release 0.6 tags no claims

The tag of claims protected only a copy that no `logkv backup` of 0.5 or later had written, or that had also lost `written-as-copy`. Each run adds that marker at its start, which is the migration,
and no follower of 0.4 can follow a store that 0.6 has opened. So the tag, the reading of every claim, and the sequencer's creation of `origin` in an earlier store are deleted, with
`upgraded_store_opens_without_its_derived_objects_and_its_copy_does_not`. What remains is wider by those two cases: a tagged claim no longer refuses a root without records and without the marker.
