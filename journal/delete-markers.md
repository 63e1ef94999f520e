# Delete markers

## Problem

The manual recommends bucket versioning. Each deletion then leaves a marker, and a listing scans the markers in its range. A sequencer
replaces its checkpoint every 2 s, so three days leave 120,000. With those on MinIO, a listing of one key took 3.9 s, and
release 0.1 claimed three epochs in 60 s without becoming active.

Names sort newest first, so the markers all follow the live checkpoint, and a listing of one key seemed safe. But the bucket looks for
one more key to set `IsTruncated`, and finds none. Hedging then ran several such scans at once, each with a timeout of 5 s.

| Listing of release 0.1 | Markers crossed | Now |
|---|---|---|
| The newest checkpoint, in each recovery | All checkpoints | None: a terminator follows the checkpoint |
| Older checkpoints, every 2 s | All checkpoints | Not listed. The writer remembers their names |
| Expired segments, in each epoch's first pass | All segments | The names are computed, and only the end of each epoch is listed |
| Segments that were uploaded late | Not listed | All segments, every 6 h in a versioned bucket, beside the deletion |
| Expired time chunks | All chunks | Starts at the previous floor |
| The garbage collector | All layers, in each pass | The same: listing only changed directories [missed garbage](garbage-collection.md) |

## Options for the newest checkpoint

| Option | Why not, or why |
|---|---|
| A pointer object that is overwritten | Needs `If-Match`, and its versions accumulate under one key |
| Never delete checkpoints | 40,000 objects a day |
| Keep the previous checkpoint | No further PUT, but a successor cannot list the oldest one, so each epoch leaves one behind |
| A terminator beside each checkpoint | Chosen. One more PUT for each checkpoint. Its name follows from the checkpoint's, and it also records that a deletion was complete |

The terminator is a full copy, because `logkv verify` of release 0.1 decodes every object under the prefix. The rejected options were not built.

## Results

MinIO 2025-01-20 on tmpfs with 120,000 markers, on a store that release 0.1 wrote. One run each, on a shared machine.

| | Listing of one key | From the start to active |
|---|---|---|
| Release 0.1 | 3.9 s | Not within 60 s |
| First start of this release, at a load average near 150 | 31 s | 23.7 s |
| Next two starts | 0.09 s | 0.80 s and 0.78 s, of which 0.58 s is the wait for the lease |

A second test, of 7770cb8, had 120,000 markers under `checkpoints/state/` and as many under one shard's `index/`. Listing them took 6.7 s and 2.7 s. After each of two
kills of the active sequencer a write took 0.6 s, and a restart of everything 1.8 s. The collector deleted a planted object 26 s after that restart, against 21 s without markers.
MinIO creates no marker for a key that never existed, so my first attempt measured an empty bucket.

## What remains

- A store of release 0.1 has no terminator, so its first recovery pays for one scan. The first attempt of a listing has 60 s for that.
- Layer names are random, so the garbage collector cannot skip the markers inside a directory. That needs names in upload order, or a record of the uploads, and also a record of the pending
  deletions and of the files that split shards share. A paused indexer can upload at any later time, and format 1 has no such records, so the listing would have to stay beside them. No request waits for it.
- A crash between a terminator's creation and the next DELETE leaves one old checkpoint, which nothing deletes.
