# Compaction by key range

Status: built.

## Problem

One task rewrote a shard's whole base, and only its end counted. A tenant of 693 MB that overwrites 67 MB/s, on nodes with 1.8 GiB of cache and two threads, got 7% of its rate in its worst 5 s.
A base of the projected tenant of 115 GB takes 10 minutes, needs the space of two bases on the indexer's disk, and starts again whenever the indexer changes.

The logs of the jobs, and timers around their steps, showed five causes:

| Cause | Evidence |
|---|---|
| The deltas leave the cache, and the job gathers their values from the bucket | A base took 4 to 8 s from the disk and up to 28 s otherwise. An overlay of 583 MB took 20 s |
| The planner chose an overlay for a backlog | It ran before the estimate of the live rows, so all rows counted as unchanged. A base, two overlays and the deltas then had 1.7 GB |
| The limit came after the cache was full | The node's lag added 512 MiB to the state's size, so it reached 0.5 when the deltas were 0.9 of this state |
| Each job waited for the merges of its deltas | 1 to 2 s between jobs of 3 to 4 s |
| One thread | A range of 87 MB took 0.4 s alone and 1.5 s beside three others. These nodes have one background thread, which rewrites about 220 MB/s |

An image adds 3 to 7 s without any state run, once for every six bases.

## Options

| Option | Why not, or why |
|---|---|
| Each range has its own runs and txids (`state_ranges`) | Judged on paper. A delta's values are in txid order, so it stays until the slowest range has passed it, and a later txid frees nothing. Every read, the shadowed ranges and the images would need a txid for each range |
| Replace the base's files in place, and record only their txid | No reader could tell which files are ahead, and a new indexer could not continue |
| **One txid for all ranges, and a partial base** | A replica that downloads a base already reads `[new files, old files, overlays, deltas]`. Storing that window changed no lookup and no scan |

## Design

- An image or a state run has a range for 128 MiB of inputs. The ranges' files are concatenated, so the result is an ordinary run, in format 5 too. An image's ranges reserve the indexes of their value files from one list.
- In format 6, a base commits its first ranges up to eight times. Only the old base's files are dropped then. Dropping an overlay's too would let an older overlay's version of a key reappear.
- The two parts are stored in the manifest, so a commit costs no other object. That is about 0.6 MB for each flush of a shard of 115 GB, while its base is partial (computed).
- The next indexer reads the committed ranges again, without writing them. That restores the samples, the tenants' sizes and the sums for the digests, so none of them is stored.
- A file of the old base stays if no overlay or delta has a key in it. It is still read, for the same reason. Small files and those with another shard's tenants are rewritten.
- A range that starts within a tenant looks up the tenant's deletion, which is its lowest key.
- A state run starts at once, and the merges below it are committed after it.
- A limited shard gets 0.6 to 0.35 of its state's size for each state run, instead of 0.75 to 0.17. In the rule's model, its lowest steady rate rose from 0.33 to 0.72 of the compaction's capacity.

## Failures and wrong guesses

- **Parallel ranges alone gained almost nothing**, since these nodes had one background thread. The first guesses, the upload window and the disk, were wrong: a cache on tmpfs was as slow.
- Ranges that end with the old base's files put 20 of 34 files into the last range after a sequential load. The overlays' files now count too.
- A replica whose next manifest was always ready never polled its downloads, so it kept the whole old base until the last commit. Frequent commits exposed that.
- A hot key range does not make a base cheaper by itself: the planner gives it an overlay. Unchanged files pay when a base precedes an image, and for appended keys.
