# A fenced root is never used again

## Problem

After a move, release 0.5 converted the fenced source into a copy of its successor, so that a move back copied only what was new. The old cluster's requests still had that root as their target.
A late deletion removed a layer or a segment that the copy referenced again ([DL42](bugs/DL42-late-deletion-after-move-back.md)), and a late checkpoint replaced its base ([DL39](bugs/DL39-late-checkpoint-in-former-source.md)).
No check in a process excludes a request that is already in flight.

## Options

| Option | Outcome |
|---|---|
| Confirm the term before each attempt of a deletion | Built in 0.5. It leaves the request in flight, and a pause between the confirmation and the sending |
| Build the dropped layers again under new names | Not built. Segments have fixed names, so it covers half of DL42 and nothing of DL39 |
| Ignore the checkpoints from before the promotion | Not built. It adds a listing to every lookup of a checkpoint, and covers only DL39 |
| Refuse a fenced root | Chosen. A move back costs a first copy, which runs while the store serves |
| Also refuse an emptied root whose location is the promoted store's recorded source | Not built. It remembers one move, and one spelling of the URL and the endpoint |

## What was deleted

The conversion, the wait of a starting node or sequencer for its fenced bucket to become a copy, and the report of a fence that a conversion had ended.

## What stays, and why

The first estimate was that every rule about claims after a terminal one could go. Most of them are about stored data, or about the other release's program:

| Code | Reason |
|---|---|
| A terminal claim outdates the evidence of a store, `backup` copies it without its successor, and the expiry keeps seals | Roots that 0.5 has converted have those objects |
| `promote` deletes earlier checkpoints, and searches past another copy's terminal claim | The same. Otherwise it would take the fence of an earlier move for its own |
| Nodes and sequencers search back for a terminal claim | During a rolling upgrade or a rollback, the `backup` of 0.5 can convert the root of a paused process of 0.6, which would then join the successor's cluster. An emptied root has the same effect, and no terminal claim, so a process that has met a holder takes any later promotion for a fence |
| The follower's checks that its source has not become a copy | The same two causes. They were deleted, and [restored](bugs/SE10-follower-misses-conversion-of-its-source.md#the-check-outlives-the-conversion) |
| The confirmation before a repeated deletion | It narrows the window for an operator who empties the root and reuses its name |

## Limits

- A root that 0.5 has converted stays a usable copy, since it may be the only one. It is exposed to the old cluster's requests until it is replaced, which the changelog asks for.
- An emptied root equals a new one. In an independent model test, a paused node resumed on such a copy, joined the promoted cluster, and committed manifests that only the copy's root had. It now stops, but its requests in flight can still damage the copy.

## Tests

`promotions/fenced_roots.rs` has the refusal, and repeats the conversion of 0.5 for the tests of such roots. `test_fenced_root_that_release_0_5_has_used_again_opens_whole` runs the program of 0.5.

## The recognition of earlier copies and promotions

A design review estimated that a one-time migration could replace 400 lines. About 100 could go.

| Code | Outcome |
|---|---|
| The tag of claims, and `origin` for earlier stores | Deleted, since `written-as-copy` is the migration ([DL16](bugs/DL16-waiting-sequencer-trusts-old-record.md#release-06-tags-no-claims)) |
| The two refusals of `promote` beside a follower of 0.4 | Deleted. No such follower can run, and `promote` replaces its base as before |
| `is_unmarked_store` | Kept. It is the condition of any migration: a stopped store of 0.4 without its derived objects must open ([HG29](bugs/HG29-earlier-store-without-derived-objects-never-opens.md)), and its partly deleted copy must not |
| `discarded_segment.rs` | Kept. A migration would read the same evidence and add a record for its result, and a backup of a store that 0.6 has never opened would still need the object. Without the evidence, either the lost times of `--through` of 0.4 resolve to a wrong state, or the retained times of its planned moves are refused ([WA3](bugs/WA3-restored-store-resolves-lost-time.md)) |
| The repair of a base of 0.4, and the lane of a copy without a recorded one | Kept. They run once for each such copy, so they are its migration |
