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

Single runs on a shared 32-core machine with little other load, with three nodes of `--memory-size 2GiB` and the reference bucket. The workload is
`logkv bench --workload workloads/shapes/expiry.toml`: 50,000 expiring puts a second for 20 s. A delay is from a key's due time to its delete's commit time, in the history.

| Case | Code | Delay: median, maximum | Write p99 |
|---|---|---|---|
| 40,000 tenants; the delays are of the three busiest | 7770cb8 | 0.14 s, 0.53 s | 214 ms |
| `--tenants 1` | 7770cb8 | 7.9 s and 8.9 s, at 32,000 keys a second. A third of the keys remained | 408 ms |
| `--tenants 1` | With concurrent lookups | 1.2 s, 2.7 s. None remained | 778 ms |
| A million keys of one tenant, imported to be due together | 7770cb8 | 7.2 s and 13.3 s, at 66,000 keys a second | |

No key was early, and no node exceeded 2.8 GiB. At a load average of 80 to 145, the first case had been up to 12 s late, and I had taken that for a limit of the code.

One tenant is limited by the lock of its partition of the tail, which indexes six records for each key. Its one pass took that lock once for each key that it looked up, and
slept whenever a write held it. Now a page takes the lock once, and looks up its keys in a task of its own while the pass reads the next page. The two changes were measured only
together, and that binary also had other changes, among them one to the allocator. The generator lagged in both runs with one tenant (p99 145 and 226 ms), which is part of their write latency. The rest is probably
that lock: the tenant's writes miss their limit, and miss it by more now that expiry keeps up. Not tried: leaving the keys that hold a time to live out of the tail's sorted set.

`workloads/faults/counters.toml` passed both checkers with 280,000 records, through a handoff and the death of a sequencer and of a node.

## What the simulator found

- Its model of a diff compared versions, although a diff compares values. No two puts had had the same value before there were counters.
- The tail assumed that every hidden key is a timer, and panicked on the second kind.
- In 2 of 3,000 seeds, some keys never expired. The schedule held the timers that were received but not yet committed. An indexer that restarted under a new generation lost them, and
  its first scan, at the applied txid, did not see them. The index now keeps them until they are applied.
