# Bounding the delay of a revocation

## Problem

A node learned of revocations only from the sequencer. One that was cut off served `as_of` reads to a revoked token 76 s later, and would have done so without end.

## Options

| Option | Outcome |
|---|---|
| The sequencer waits for every node | It cannot reach the node that matters |
| Refuse tenant tokens without a sequencer | Ends the promise that reads at a txid need none |
| Trigger the feed's reading of the bucket | It also feeds every segment to the replicas, on nodes that clients are leaving |
| A lease, renewed by a barrier or else by reading the log's headers | Chosen |

A lease counts from the start of its confirmation, on the node's monotonic clock, so a slow answer cannot extend it. A barrier proves that the sequencer
still holds its epoch, which a heartbeat does not.

The node waits 8 s for a barrier, so that a takeover has the bucket's request rate to itself. With a renewal every 2 s, a lease of 20 s leaves 10 s for the first reading.

## Cost

These are estimates. 500 idle nodes add 250 barriers a second. A check adds one clock reading for each request or pipelined batch.

The first reading takes one GET for each segment in the tails, about 1,000 at peak traffic. Each of 500 nodes may send 8 requests a second, so in an outage of all
sequencers such a cluster would refuse tenant tokens from 20 s until about 2 minutes. A node therefore renews its lease from the newest segments meanwhile, and applies their changes of
the settings and the floor ([H22](bugs/H22-limits-of-large-clusters.md)).
