# Compaction by key range

Status: built. The target for one tenant, half of its rate in any 5 s, is **met on a quiet machine with two threads a node**. On a busy host it was met only with four, in two of three runs.

## On a quiet machine

Commit 2b8885a0, built with thin LTO, ran the workload of the [results](#results) three times on 12 cores of a 32-core virtual machine that ran nothing else, with the caches on its disk.
Each of the three nodes had two threads. The worst 5 s are the lowest sum of five consecutive seconds of successful writes, over the 60,000 offered.

| Run | Steal time, cores | Accepted | Worst 5 s | Its write p99, ms | Others' write p99, ms | Get p99, ms | Bucket reads/s |
|---|---|---|---|---|---|---|---|
| 1 | 0.00 | 100% | 99.0% | 256 | 231 | 3.8 | 290 |
| 2 | 0.00 | 100% | 99.2% | 303 | 229 | 3.7 | 294 |
| 3 | 0.00 | 100% | 98.9% | 234 | 231 | 3.7 | 285 |

No request failed, and no run had a violation. Since no write was refused, these runs do not test the rate under the limit, or its floor, and the [open problems](#open) remain.
No earlier build ran on this machine, so they do not separate the design's gain from the quiet host's.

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
- A process with two threads has two background threads.

## Results

The tenant of the problem offers 12,000 writes a second for 85 s. Each row is one run on 12 cores of a host whose other users kept its load average between 20 and 150. No run had a violation, and no write of another tenant failed.

| Build | Threads of a node | Accepted | Worst 5 s | Others' write p99, ms | Index GETs |
|---|---|---|---|---|---|
| Before | 2; 4 | 56%; 45% | 7%; 6% | 236; 227 | 26,000; 31,000 |
| Ranges and partial bases | 2 | 64% | 6% | 261 | 48,000 |
| And the planner waits for the estimate, for 75 s | 4 | 93% | 24% | 260 | |
| And no wait for merges, and the earlier, flatter limit | 2, twice | 88%; 59% | 10%; 3% | 233; 729 | 7,000; 7,000 |
| The same | 4, three times | 100%; 99.9%; **32%** | 99%; 99%; **2%** | 233; 272; 252 | 8,000; 7,000; 50,000 |
| eecb518d, with two background threads and a steeper limit above a lag of 1 | 2, twice | 88%; **36%** | 36%; **0%** | 412; 324 | 6,000; 49,000 |

The runs with 59%, 32% and 36% had a load average of about 100 or more, and a node that lagged or cores that were stolen. The steeper limit admitted almost nothing for 7 s, so it has since got a floor, which has no run of its own.

The same writes over 2,000 tenants, in shards that are too small for a second range, wrote 4.44 bucket bytes for a log byte before and 4.40 after, in 3,384 and 3,301 index PUTs. The hot tenant wrote 4.3 before, and 4.6 to 4.7 at its
whole rate, which needs one base after another. So **ranges save no bytes where every range changes**. In a test that overwrites a tenth of the keys and appends a tenth, a base writes under 40% of the state. Nothing was counted at full size.

### Planted bugs

| Bug | Result |
|---|---|
| A read below the partial base uses the state runs | The ranges' tests and the model test fail |
| A range ignores its tenant's deletion; a kept file ignores the newest delta; a range includes its start key; a continued base rewrites its committed rows | The ranges' tests fail |
| The collector omits the partial base; a failed job deletes committed files; a commit deletes kept files | The ranges' tests fail |
| A staged get below the partial base uses it; format 5 gets a partial base | No test failed. Both tests were extended, and the bugs were not planted again |
| A kept file has a deleted or a foreign tenant; a merge is committed beside a state run; a range omits a delta's next file; a replica drops its loaded part | No test failed. Read from the code, the first four fail the job, which is repeated, and the last changes no answer |

## Open

- **A base whose inputs are not cached took 49 s, twice, with about 45,000 GETs.** Every range gathers its values from all of the deltas. Why 500 MB of deltas were not on the disk was not traced. The likely cause is that the replica still held
  the inputs of the previous base. One gather for the ranges that run together would divide these reads by four.
- The limit does not know a base's progress. During the first long base it falls to a few percent, and an image followed by a base counts as one long state run.
- A replica that downloads slowly can fill its disk with a base's later files, so that one flush has no space. One of twelve seeds of the test with a small cache then has a miss.

## Failures and wrong guesses

- **Parallel ranges alone gained almost nothing**, since these nodes had one background thread. The first guesses, the upload window and the disk, were wrong: a cache on tmpfs was as slow.
- Ranges that end with the old base's files put 20 of 34 files into the last range after a sequential load. The overlays' files now count too.
- A replica whose next manifest was always ready never polled its downloads, so it kept the whole old base until the last commit. Frequent commits exposed that.
- A hot key range does not make a base cheaper by itself: the planner gives it an overlay. Unchanged files pay when a base precedes an image, and for appended keys.
