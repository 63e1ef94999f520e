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

The conversion, the wait of a starting node or sequencer for its fenced bucket to become a copy, the follower's three checks that its source has not become one, and the report of a fence that a conversion had ended.

## What stays, and why

The first estimate was that every rule about claims after a terminal one could go. Most of them are about stored data, or about the other release's program:

| Code | Reason |
|---|---|
| A terminal claim outdates the evidence of a store, `backup` copies it without its successor, and the expiry keeps seals | Roots that 0.5 has converted have those objects |
| `promote` deletes earlier checkpoints, and searches past another copy's terminal claim | The same. Otherwise it would take the fence of an earlier move for its own |
| Nodes and sequencers search back for a terminal claim | During a rolling upgrade or a rollback, the `backup` of 0.5 can convert the root of a paused process of 0.6, which would then join the successor's cluster. It can go once no release that converts is supported |
| The confirmation before a repeated deletion | It narrows the window for an operator who empties the root and reuses its name |

## Limits

- A root that 0.5 has converted stays a usable copy, since it may be the only one. It is exposed to the old cluster's requests until it is replaced, which the changelog asks for.
- An emptied root equals a new one.

## Tests

`promotions/fenced_roots.rs` has the refusal, and repeats the conversion of 0.5 for the tests of such roots.
