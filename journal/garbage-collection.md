# Deleting index objects that nothing remembers

## Problem

An indexer deletes what it replaces, from a list in memory. A restart of the indexer loses that list, a delayed PUT creates a deleted object again, and
`rebuild-index` replaces a manifest without the indexer. The collector saw none of these: it deletes only objects of ended generations, and it listed a shard once
for each generation ([S6](bugs/S6-deleted-values-stay-in-bucket.md)).

## Options

| Option | Why not, or why |
|---|---|
| Delete an unreferenced object of a current generation once it is old | Unsafe. An indexer or a rebuild can pause between its upload and its commit for any time |
| The indexer deletes what it neither references nor is writing | Unsafe beside a rebuild, which commits under the indexer's generation, and beside a commit of the indexer's own dropped task that is still in flight |
| Record uploads and pending deletions in the log | Formats 1 and 2 cannot, and a delayed PUT would still escape |
| End the generation first, and leave the deletion to the collector | Chosen. It adds no rule for deleting, and no stored state |

## Design

- The *collector* lists all of `index/` and `snapshots/` in each pass.
- Each indexer runs an *audit* of its generation's names. A *leak* is an object that its manifest does not reference, that it is not writing, and that it is not
  about to delete. The audit deletes nothing. It asks the sequencer to *renew* the generation, which is an ordinary `AssignIndexer` record for the same node.
- A renewal cancels the indexer's compactions, so it waits for a running image. It also restarts a rebuild of that shard, so a rebuild tells the sequencer every second
  that it runs, and renewals are refused until 10 s after the last such call. `status` reports a refusal.

## Safety argument

The collector deletes an object X only if it has read control states such that X's generation has ended in each, and every tenant hash belongs to a shard of one of them
whose manifest does not reference X.

1. A commit is accepted only under the shard's current generation, and only if it names the shard's current manifest as its predecessor. An ended generation never returns.
2. An indexer's manifest references objects of its predecessor, and new objects of the committing generation. A rebuild's references new objects of the committing
   generation, and the snapshots in the shard's state, all of which the predecessor references. A split copies the manifest.
3. By induction over the log, no manifest after those states references X. So X is garbage forever, however long the collector, its DELETE or any writer is delayed,
   and whichever sequencer supplied the states.
4. A reader of an older manifest may miss X. A node then loads the newer manifest, and `backup`, `verify` and `rebuild-index` start another round. None treats a missing
   object as an empty one.
5. A bucket that is restored in place references X again. `confirm_log` precedes each DELETE, as before.

The audit, the rebuild's calls and all clocks decide only when a generation ends, which the sequencer may already cause at any time. A mistake there costs a compaction
or delays a deletion. Releases 0.1 and 0.2 satisfy steps 1 and 2 and know `AssignIndexer`, so their indexers, collectors and rebuilds are safe beside this one, in any format.

It also deletes the objects of generations that the log has not granted, by [another argument](bugs/SE14-copy-keeps-layers-beyond-its-log.md).

## Evidence

Every simulator run checks, from the bucket's archive and without the manifest's decoder, that no object was deleted while a committed manifest referenced it
(`checks/references.rs`). `index::erasure` adds paused indexers, late uploads, splits, paused and killed rebuilds, and backups.

| Deliberate fault in the code | Result in `index::erasure` |
|---|---|
| The collector ignores generations | All 6 scenarios fail, 5 of them on that check |
| It also deletes a current generation's unreferenced objects once they are 12 s old | The paused rebuild commits a deleted layer, and the check names it |
| No audit, and one pass for each generation, as in release 0.2 | All 6 fail |
| A rebuild does not report itself | The slow rebuild's scenario fails |

The simulator runs one release, so the argument for the earlier ones rests on their code.

## Cost

Each pass lists every layer and reads the description of every window, once in the collector and at most once in the shard's audit. That is every 6 h by default, and
every 10 s for a retention below 17 minutes. On a versioned bucket these listings cross delete markers, which [an earlier change](delete-markers.md) had avoided.
