# Operators' mistakes with the bucket

## Problem

Release 0.1 assumed that only logkv changes the bucket, and tested the bucket once, when it created the store. Trials of
ordinary mistakes broke both assumptions.

| Mistake | Release 0.1 | Now |
|---|---|---|
| The store is copied to a service that ignores `If-None-Match` | Two active sequencers overwrote each other's segments | Every sequencer start and `verify` probe it |
| The bucket is replaced by an older copy under running processes | Writes were acknowledged after a gap | See below |
| A lifecycle rule deletes `store` and `epochs/` | A new store was created over the log | Refused. The sequencer samples four objects every 3 s |
| Only `epochs/` is deleted | Epoch 1 was claimed again (by reading) | Refused until the claims return |
| A console creates the directory marker `checkpoints/state/` | It was taken for the newest checkpoint | Listings accept only names of the exact shape |
| A credential refresh is slow | Every request waited, lease probes included (by reading) | A task refreshes them |

`object_store` made the directory markers worse: it strips a key's trailing slash, and fails a whole listing for one key with `//`.
The HTTP layer removes those entries before the library parses them.

The probe first failed a sequencer's start on any transient error, and on a denied DELETE. That was tolerable once in a store's
life and is not at every start, so it now repeats, and ignores the outcome of its cleanup.

## Detecting an older copy

A create-if-absent succeeds on the copy as it does on the original, so the commit path alone sees nothing.

| Option | Why not, or why |
|---|---|
| Compare the modification time of `store` | A disk snapshot keeps it, and a harmless rewrite changes it |
| Check the sequencer's own claim | A copy from the same epoch has it |
| Check the last committed segment periodically | Acknowledges writes after the gap until the next check |
| Check it after each upload | Exact, but adds a request's latency to every commit |
| Check it beside each upload | Chosen. One HEAD for each segment, an estimated 8% of the PUT's price. Any later check also confirms an earlier upload, so a slow HEAD delays nothing |

The rejected options were not built. A write whose upload ends with the replacement can still be acknowledged ([L18](bugs/L18-survivors-of-a-restore-in-place.md)); it is lost like the
writes before it.

A commit now waits for the slower of two requests, so a check that an upload waits for is repeated. The table has the mean time for which an upload waited
after its PUT, on virtual time with one seed. Dense is a write every 5 ms (17,100 segments), and sparse one every 400 ms (4,800).

| Repeated after | Reference: dense, sparse | Degraded: dense, sparse | Half of the HEADs get 503: dense, sparse | HEADs per segment: dense, sparse |
|---|---|---|---|---|
| 50 ms | 0, 0.87 ms | 0, 0.90 ms | 0.11, 21.6 ms | 1.00, 1.95 |
| 20 ms | 0, 0.05 ms | 0.00, 0.06 ms | 0.06, 3.2 ms | 1.01, 3.45 |
| 10 ms, chosen | 0, 0 ms | 0, 0.002 ms | 0.06, 0.38 ms | 1.01, 5.42 |

At 10 ms the reference profile's p50 and p99 equal those without checks: 181 and 207 ms dense, 154 and 202 ms sparse. The repetitions occur only while
uploads are rare. They were measured without the later backoff, which adds 10 ms for every ten unanswered checks. A bucket that refuses every read now stops writes too.

A sequencer remembers the furthest head that it has seen, also as a standby, and verifies that header before it seals anything.
Processes that all start after the restore know nothing of the lost part, which is what a deliberate restore needs.

A node that outlives all sequencers would combine its cache with txids that were assigned again. Each sequencer therefore sends its claimant ID,
its predecessor's and its first txid. An ordinary handoff needs no bucket request; after a skipped epoch the node reads the claim that it knew.
The first version compared only commit marks, and its test failed: a node can acknowledge a write before any mark covers it. It also left out the node
that reads the bucket without a sequencer, which now makes the same comparison.

A trial with real processes then showed a fault that no test of the log could: the surviving nodes damaged the copy. Their indexers deleted, after the usual
delay, manifests that the lost log had replaced and that the copy still referenced. Each such deletion now waits for the sequencer's next check.

## A rewritten `store`

The handshake key includes the object's modification time, which tells a copy from the original. Removing it would let a copy join
the original again, so a process instead reads the time again after a failed handshake.

## An upload that lands in the older copy

A usage record put an upload in flight while a test replaced the bucket. The first guess was that the test, which wrote at once, was only within the documented 300 ms.
A stricter test that waits for 301 ms failed too, with a write of the next epoch. A takeover checked only the last segment and those that overlapped it, and the last one had landed
after the replacement. It now also checks the last segment that was committed when that one was cut. Several uploads in sequence within one check's age were not tested, and became [DL6](bugs/DL6-writes-acknowledged-beyond-gap.md).
