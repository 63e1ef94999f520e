# Watches

These options were compared by reasoning about their costs; only the chosen ones were built.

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

A progress mark must not pass an event. The watch reads its source's txid before it empties the mailbox, and a source ends its subscriptions
before its txid jumps.

## Nodes that do not hold the shard

Loading the shard for one watch would make every node follow the whole log. Forwarding each watch would put all 20,000 on the replica. So a node
keeps one upstream watch per topic, and only catch-up is forwarded per watch. That catch-up first opened one connection each, and ran a node out
of file descriptors when thousands resumed at once; it is now limited.

## Measured

At multiple 1, 50,000 watches received 126,000 events/s, at most 14 ms after the writer's acknowledgement for 99% of them. Matching, queueing and
encoding cost about 1.5 of the nodes' cores in a profile, which is the largest part after reads and sockets. A transaction is shared in memory but
encoded once per watch.

## Fan-out

20,000 watches of one prefix at 100 changes/s are 2 million events/s. On one client they fell 10 s behind in 6 s, since one thread decoded and checked them all.
On eight clients they keep up, but arrive up to 379 ms after the acknowledgement (p99), against a limit of 20. The nodes then use 3.2 cores and the generator 4.8,
which is 1.6 and 2.4 µs per event; commits come in groups, so a burst of ten changes is 200,000 events. This was not profiled. All the watches go to one
replica, and the generator checks under one lock. An update that names many watches would encode and decode a transaction once per connection; it was not built.

## Idle watches

440,000 idle watches with distinct prefixes, over 40,000 tenants, left three nodes with 630 MB of resident memory in all: at most 1.4 KB each.
