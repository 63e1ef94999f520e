# Batches that grow as a node gets busy

## Problem

At full size, 24 clients each send a node a batch every 3 ms, so a batch has about seven requests at the peak. Each costs two packets, which the machines' tunnels charge again, a wakeup, and one to three submissions to the disk.
The Rust client sent whatever was queued at once, so its batches grew only when its own thread or its connection was late.

## Options

| Option | Verdict |
|---|---|
| At most two unanswered batches | Not built. It needs no timer, but a distant client would wait half a round trip for an idle node, and a read from the bucket would hold the others |
| The node names an interval in its responses | Not built. It does not see the queues of its machine's network, and the public protocol would get a field |
| The node merges the batches that wait | Not built. It saves no packet |
| The interval follows the mean delay | Not built. One cold read of 100 ms would raise it to the limit |
| **The interval follows the median delay above the shortest** | Built |

The interval is twice that delay less the timer's millisecond, and at most 8 ms. A request waits only while an earlier batch is unanswered and fewer than 64 are queued, so a sequential caller and a bulk load never wait.
Nodes that forward reads use the same client. The Python and TypeScript clients do not have the rule.
