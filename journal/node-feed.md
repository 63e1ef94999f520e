# One feed for each node

## Problem

Each replica had a connection and a task in the sequencer, and got a mark at every cut and commit. With 512 shards and two replicas that is 1,024 socket writes about 60 times a second,
on the threads that also order the writes. A stress test found a write p99 of 1.9 times that of 16 shards.

## Options

| Option | |
|---|---|
| Everything on one connection | Rejected on paper. New slices would queue behind another shard's backlog, and one connection carries only 60 to 250 MB/s on the separate test machines |
| Marks on the control connection, slices as before | Rejected on paper. A mark would need each shard's last slice, and the slices still cost a socket write for each shard |
| The feed's task applies every shard | Rejected on paper. It caps a node at one core, and one tenant's import delays the other shards |
| **One feed for the shards that are current, and a connection for each one that is not** | Built |

A shard starts on its own connection, as before, until an update needs no old segment. It then subscribes to the node's feed, which has one position and one mark. The sequencer merges the node's
sorted ranges with each segment's directory. The node queues each message for the shard's task. A shard whose queue is full, or a feed that is over 1 s behind, returns to the first step.
A restart after a missing shared write is a new subscription, which removed the protocol's restart messages.

The pacer counted only whole slices as an update's backlog. With hundreds of orders in one update, each attached payload would have waited for a round trip, so it now counts all.

## Results

On virtual time, one write to a node with 512 shards takes three messages.

Real processes: six single-threaded nodes, 12,000 writes/s and 57,000 reads/s for 25 s, on a machine that compilers shared. One run in each cell, with 16 shards and with 512.

| | Write p50, ms | Write p99, ms | In a typical second | Sequencers' cores |
|---|---|---|---|---|
| Before | 202, 391 | 234, 1,499 | 233, 490-890 | 0.66, 0.87 |
| One feed | 196, 204 | 230, 322 | 228, 238 | 0.67, 0.82 |
| And two cheaper lookups in each shard's tail | 199, 207 | 232, 365 | 231, 245 | 0.58, 0.63 |

With 512 shards, three or four seconds of each run have a p99 of 300 to 450 ms. They fall into the periods in which hundreds of shards flush together. Whether the sequencer, the nodes
or the stand-in's two threads are late then was not isolated.

## Left

- The sequencer still visits each shard's tail at each cut and commit, and copies the control state when a manifest commits. 4,096 shards were not tried.
- A node wakes one task for each shard at each mark.
