# Expiry

## The problem

A version must be deleted on time, however many have a time to live and however long that is. It may outlast the put's segment, the shard, every process and
the index itself. So the timers must be in the snapshots, sorted by time, and not in memory.

## Where the timers are

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A heap in the sequencer or the indexer | Memory and recovery grow with the number of timers |
| An expiry time in each entry, hidden by reads and dropped by compaction | Reads would differ from the log, and watches would get no event |
| The same, found by scanning | Each sweep reads the whole shard |
| Timer files in the manifest | A second kind of run to merge, split, verify, rebuild and collect |
| Hidden keys within the tenant | Every scan, diff and count must filter them, and one that forgets leaks them |
| **Keys of a hidden tenant with the same hash** | Chosen. Compaction, splits, snapshots and rebuilds did not change |

The log holds only `ttl_ms`. The tail and the flush derive the timer from it and the commit time, so the sequencer need not rewrite the put, and its bytes
still reach the replicas directly. A timer is removed by the transaction that fires it. A durable "fired up to" mark would save those deletes, but images
would then differ from the state that `verify` compares them with.

The timer's key includes the txid. Without it, removing a fired timer could remove that of a later put with the same key and due time.

A put does not remove the timer of the version that it replaces, since it would have to read first. That timer fires as a transaction without changes.

## Clocks

Comparing due times with the commit clock would expire every lock at a forward step. Discounting steps for each timer, as retention does, would leave timers
that are not due at the head of the queue. So timers use the commit clock less the sum of its recorded steps. The node encodes the sum that it knows, and the
sequencer rewrites the record at the cut if that is outdated. The price is that a downtime which no monotonic clock measured extends every lifetime.

The sequencer delays an early expiry instead of refusing it. A node's clock may lead by a second, and under a steady flow of timers every batch would contain
an early one.

## Export and restore

The first version could not tell a key's time to live, so an imported or restored lock was permanent. A second hidden key now maps the version to it. That
raises the index records of a key that expires from four to six. Exports hold the original duration and not the remainder, so that an export at a txid is
always the same bytes.

## Figures

No quiet machine was available. All runs had a load average of 80 to 145 on 32 cores, three nodes and the reference bucket.

| Case | Result |
|---|---|
| `workloads/shapes/expiry.toml`, 50,000 keys a second | 2.9 to 3.1 cores on the nodes. All writes succeeded in one run, and 99.7% in another, where the tail reached 1.1 million records. In a third, just after the next case on one cluster, 95.6% did |
| The delay in the second run | Median 0.6 to 0.8 s and at most 5.3 s for two smaller tenants. Median 7.8 s and at most 12.3 s for the largest, which backpressure slows first. None was early, and none remained |
| A million keys of one tenant at once, twice | 37,000 a second, so an estimated 27 s for all. The nodes' memory stayed within 0.5 GB of its level before |

So the 2 s target is not shown at these rates. One tenant's timers are read by one task, with one lookup for each, and that probably bounds the last case. The
next step is to run the lookups of several pages in parallel, if that does not delay the feed on the same threads.

`workloads/faults/counters.toml` passed both checkers with 280,000 records, through a handoff and the death of a sequencer and of a node.

## What the simulator found

- Its model of a diff compared versions, although a diff compares values. No two puts had had the same value before there were counters.
- The tail assumed that every hidden key is a timer, and panicked on the second kind.
- In 2 of 3,000 seeds, some keys never expired. The schedule held the timers that were received but not yet committed. An indexer that restarted under a new generation lost them, and
  its first scan, at the applied txid, did not see them. The index now keeps them until they are applied.
