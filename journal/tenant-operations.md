# Busy tenants, the token catalog and backups

Only the chosen options were built; the others' costs are estimates.

## Naming the tenant that floods the cluster

| Option | Why not |
|---|---|
| A counter for each tenant | A contended cache miss for each get, whose whole cost is about 1 µs |
| The overload control's count-min sketch | It has no names, and counts only during congestion, for the same reason |
| Count at the sequencer | It sees no reads |
| **One sample in N, with the weight N** | Chosen. A request that is not sampled decrements a counter of its own session |

The gaps are geometric. A fixed gap would never sample a unary call, whose session has one request. N follows the load, so a quiet node counts exactly,
and refusals have their own N, so that 3 a second show beside 240,000 reads (`rates_of_the_top_tenants_are_unbiased_and_end_with_their_load`).

In 20,000 `perf` samples of three nodes at 60,000 gets and 5,000 writes a second (the optimized development build), the sampler had 0.25% of the CPU time,
and `authorize_keys`, into which the counter is inlined, 0.10%. The first is mostly the samples themselves, whose number does not grow with the load.
No throughput comparison was run.

`/metrics` needs no token and promises to name no tenant. So the labeled gauges have a path of their own.

## Listing tokens

| Option | Why not |
|---|---|
| Descriptions in the settings | Three tokens for each of 40,000 tenants are about 10 MB in every checkpoint, and for each of 500 nodes after a handoff |
| The label in each transaction's `writer` | It costs bytes in every write, and gives no listing |
| An object for each token | A GET for each row, and a new garbage collector |
| **Keys of a hidden tenant** | Chosen. Scans give the pages, and a time to live removes an entry when its history is gone |

The cost is that creating a token now waits for a commit. Revocation by tenant raises a generation that each token carries. Revoking the listed IDs instead
would miss the tokens of format 1, and race with a creation.

## Backups

| Option | Why not |
|---|---|
| Suspend deletions during the copy | A lease that every indexer, collector and sequencer must honor, and write access to the source |
| Copy only the log and the snapshots | Smaller, but each restore would rebuild the index from the whole retained log |
| **Repeat until one state is complete** | Chosen. Objects are immutable, so a round copies only what is new |

With 5,000 writes of 1 KB a second, a retention of 30 s and the `reference` bucket, one run copied 4,642 objects (602 MB) to a directory in one round, and verified
them, in 8.2 s. It has not been run at the peak load, where one process may not keep up with compaction. Server-side copies, and updating an earlier
backup, are the next steps. The second was left out because an interrupted update would leave no complete backup.
