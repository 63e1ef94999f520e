# Comparing with etcd and SlateDB

## Problem

An open-loop generator measures one rate, but the comparison needs each store's highest, for eleven workloads.

| Option | Result |
|---|---|
| One run for each rate | Not built. Loading etcd takes longer than a short run |
| Offer too much, and report the successes | Wrong: SlateDB answered all of 120,000 writes/s, 8 s late |
| **One run whose rate rises in steps, with each step's worst second** | Chosen. A backlog shows as latency. Steps of 2 s are optimistic about compaction |

## Wrong guess

logkv fell seconds behind at 500,000 writes/s. I blamed the prefaulting of a cluster that had started 1 s earlier, but a wait of 8 s changed only the lower step.

| Commit | Write p50 at 500,000/s, one run each |
|---|---|
| 0ad42f4 | 210 ms in each of 7 s |
| 3fa20c9, which reserves cores | 1.3 s; rising to 1.4 s; 1.4 s after a wait of 8 s |
| The same without reserved cores | 0.6 s, and 210 ms after 3 s |
| 9dceb13 | 4.6 s, after 0.7 s at 250,000/s |

In the first slow run the sequencers' memory grew while the bucket used 1 to 2 cores, so the uploads lagged. I did not find why. Each run fills about 1 GB/s of new pages in `/dev/shm`,
which this machine supplies slowly ([memory-tier.md](memory-tier.md)), and the runs were too short to reach the steady state in which deletions return them.
