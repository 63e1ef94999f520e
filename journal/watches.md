# Watches

The options of the first three sections were compared by reasoning about their costs; only the chosen ones were built.

## Live delivery

| Option | Cost |
|---|---|
| Each watch reads the tail after every commit | Watches times commits, even when nothing matches |
| A match wakes the watch, which reads the tail | One code path, but 20,000 watches of one prefix each find and copy the same transaction |
| **A dispatcher pushes one shared copy into each mailbox** | One lookup per distinct prefix length and change. Chosen |

A trie would make the lookup independent of the number of lengths. Tenants use few, and a hash map is smaller per idle watch.

## From catch-up to live

Replaying until the cursor is near the head and subscribing then needs a definition of near, and a second replay for the gap. Subscribing first
is simpler: the subscription returns the txid above which it is complete, and the replay ends there. If the mailbox overflows meanwhile, the watch
subscribes again instead of being cut off, so a catch-up is paced by its reader. A moved, split or reloaded shard is the same case.

A progress mark must not pass an event. Its source publishes both under one lock, and ends its subscriptions before its txid jumps.

## Nodes that do not hold the shard

Loading the shard for one watch would make every node follow the whole log. Forwarding each watch would put all 20,000 on the replica. So a node
keeps one upstream watch per topic, and only catch-up is forwarded per watch. That catch-up first opened one connection each, and ran a node out
of file descriptors when thousands resumed at once; it is now limited.

## The cost of an event

In the first version an event was copied into a message, queued in a mailbox, polled through four nested streams and encoded again. The client sent it through
a channel to a task per watch. Each step was a dependent cache miss on a thread that had slept. Delivery after the acknowledgement had a p99 of 21-32 ms at
multiple 1, against a limit of 20. And 20,000 watches of one prefix, 2 million events/s, had 379 ms on 8 cores.

| Option | |
|---|---|
| Match and encode when a slice arrives, 180 ms before its commit | Not built. A watch that opens in between needs a second match, credit is known only at the commit, and the bytes are cold again by then. Only the slice's list of tenants is made early |
| The multiplexer owns every watch's state, and gets lists of matches | Not built. It must run while its connection is blocked, and single watches would need a task each |
| **A waiting watch leaves its position and credit in its mailbox, and the dispatcher writes to the stream's outbox** | Chosen. Catch-up, overflow and errors keep the cursor's path, and one queued batch switches back to it |

Five changes came with it, and were measured together:

- Transactions are encoded from the log's records, once per topic and commit, without the generated messages. Replays use the same encoder.
- One update names all the watches of a topic on a stream, if the client accepts that.
- A stream's small messages are 2 ms apart, since each shard commits separately. Waiting for all of a node's shards would let one slow shard delay the rest.
- A transaction replaces the next progress mark. The marks had been a fifth of all updates (computed).
- `Client::run_watch` passes a message's batches to one callback, and the generator checks them under one lock. It times an event at that call.

| One run each | Before | After |
|---|---|---|
| Nodes' cores for matching and encoding, multiple 1, by profile | 0.69 | 0.14 |
| Generator's cores for receiving and checking events | 0.48 | 0.19 |
| p99 after the acknowledgement: `fan_out` | 379 ms, on 3.2 + 4.8 cores | 4.0 ms, on 0.2 + 0.4 cores |
| `resume_all` | 330 ms at a quarter of the load; all resumed in 717 ms | 5.3 ms; 281 ms |

The "after" profile is from a run that other programs disturbed, in which 6% fewer events were delivered.

The connection first took the outbox's lock, and a stream thread that lost its core while holding it blocked a request thread for milliseconds. The connection
now only tries the lock, and each writer wakes it after unlocking.

## Replays

The one audit replay of the peak mix ran at 400-580 MB/s, three times the bytes of all watches. It took 0.82 cores of the nodes' background threads, 0.33 of the
generator's, and socket writes on request threads. It is a closed loop, so a lower cost per byte alone would only raise its rate. Each tenant's replays are therefore paced while
the node's threads wait for cores, by `/proc/thread-self/schedstat`.

| Version | Replay rate at multiple 1 | |
|---|---|---|
| The wait of request threads, 64 MB/s | 48-57 MB/s | Far below the target of 200 MB/s. Once request threads had cores of their own they never waited, and the rate was 380-540 MB/s again |
| **The wait of request and stream threads, 220 MB/s** | 157-166 MB/s | The mean includes small tenants, whose replays are bound by latency |

A limit per node was rejected, since one tenant's thousand replays would starve another's one. The pacing was later removed, since it gained nothing ([peak-ablations.md](peak-ablations.md)).

## Idle watches

440,000 idle watches with distinct prefixes, over 40,000 tenants, left three nodes with 630 MB of resident memory in all: at most 1.4 KB each.

That figure predates the outbox, and was not measured again.
