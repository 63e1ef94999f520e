# A txid names one history

## Problem

A restore loses acknowledged writes, and programs still hold their txids: as resume points, in cursors, as versions in conditions. If the restored store assigns such a txid again, or answers a read at it,
a watch skips a change or a condition overwrites a new write, without an error.

Release 0.3 tried to recognize a restored copy, by its URL, modification times, a marker and a new secret. Each way had a case that it missed ([L12](bugs/L12-restore-reuses-txids.md),
[R2I7](bugs/R2I7-incremental-restore-reuses-txids.md), [X1 to X4 and X7](bugs/X3-restore-accepts-lost-txids.md)). Inside a bucket, a restore and a restart are the same, so now every start counts as a restore.

## The range of an epoch

Each second of the bucket's clock since 2025 owns 4,000,000 txids. An epoch starts in the second of its claim's modification time, and assigns no txid before monotonic time, less 5% for drift, proves that its second has begun.
The clock is read once, so no step delays a write. The commit clock would not do, since it follows a forward step only slowly.

| Txids per second | 15 digits | 16 digits | Half of 2^53 | |
|---|---|---|---|---|
| 1,000,000 (format 3) | 2028 | 2056 | 2167 | The sequencer has been measured at this rate, so pacing would cap it |
| 4,000,000 | At once | 2032 | 2060 | Chosen |
| 16,000,000 | At once | At once | 2033 | Too short |

No multiple below format 3's is safe, because a lost log may be of that format. So 15 digits, which Lua 5.1 rounds, could be postponed only to March 2028. At an upgrade someone is looking.

### Two claims in one second

`Last-Modified` has whole seconds. A lost epoch and the restore's epoch can claim in the same one, from the same log.

| Option | Why not, or why |
|---|---|
| Only a random offset within the second | Half of the restores start below the lost txids, and later run through them |
| Every epoch starts in the next second, and waits for it | Adds a second to every handoff |
| Only an epoch that may directly follow a restore does | Chosen |

A restore stops every process. So it was not in the claim's second if the claimant had been running for a second, and it has its gap already if the claimant has met a predecessor that took a write.
Any other epoch takes its first write 1.05 s after its claim, and its recovery counts toward that. A standby that survives a restore, and claims in the same second as a lost epoch, has only its lane and its random start.

### A clock that steps back

The first design was the larger of the next txid and the clock's. A model's review showed that one claim during a forward step of 100 days then leaves every restore of the next 100 days without a gap.
So each gap records the time of its claim. A claim that is earlier raises a lead, which later epochs keep. A random lead would separate two stores, but half of the repeated restores under one wrong clock
would be below their predecessor. So it grows in whole days. The cost: a copy from before the step lacks the lead, and its restore starts below the txids that were lost within that many days.

### Lanes

The clock orders two histories only if one stops before the other starts, and if both buckets' clocks are right. After `promote --force`, the source may run on ([WA1](bugs/WA1-forced-promotion-reuses-lost-txids.md)).
Different seconds do not suffice then: an epoch that claimed 3 s earlier reaches the other's txids after 12 million writes.

| Option | Why not, or why |
|---|---|
| The copy's txid clock takes a lead | The source reaches those txids when the lead has passed. A restore of an older backup lacks the lead, and starts below lost txids, which breaks the common case |
| Lanes in the high bits | That is a lead too, and 53 bits allow a few dozen |
| Lanes of large blocks, such as 2^32 txids | Few gaps, but a block is up to 18 minutes ahead of the clock. Release 0.4 takes that for a step, and a restore is no longer above the lost txids |
| More than two lanes in a second | Four would cap the rate at the measured 1 million writes per second |
| Two lanes, each half of every second | Chosen |

Every txid is still below the clock, so all earlier guarantees hold. A copy knows that it is one from its record, and takes the lane opposite to its source's: that of the record's last txid, unless the record names one ([WA23](bugs/WA23-restored-store-and-backup-share-a-lane.md)). It keeps that lane through any number of
epochs, with or without writes, and a copy of it returns to the first. The lane of an epoch is where its gap ends, so format 4 needs no field. Release 0.4 starts each epoch in the lower lane, and leaves it only after 2 million writes.

A full block is followed by an ordinary gap, which release 0.4 reads like any other. At 100,000 writes per second those would add 5 MB to each checkpoint per month, so format 5 derives them from the lane.
A derived gap holds only up to the committed txid, since a later epoch may use another lane.

### Stores that nothing tells apart

Two copies of one backup have the same lane, and so have a store and another tool's copy. No rule can separate them. Their sequencers read the same bytes and clocks, so their txids are independent draws from one distribution.
If each assigns txid t with probability p(t), and N txids among M in all, they expect to share the sum of p(t)², which is at least N²/M. That is never 0, and M is fixed by the 53 bits and the need to stay below the clock.

So each epoch starts at a random one of the first 1.5 million txids of its block, which leaves 500,000 for its first second. Two epochs that claim in one second, with n and m writes, overlap with probability about (n + m) / 1,500,000.
Before, they always did.

That holds only for few writes. An epoch fills consecutive blocks, so after N writes it has assigned its lane's txids of the N / 2,000,000 seconds that follow its claim: 86 minutes for each day at 120,000 writes per second.
A store of the same lane that claims in that time, and takes a write, shares a txid with it for certain. That is still so in format 4.

### Sublanes

In format 5 an epoch keeps its random offset in every second. It takes at least 1,000 txids from there, for at least 1.05 s, and then skips to the same offset of the next second. What it has used is the width of its *sublane*.
If a later second's sublane fills in less than 1.05 s, the epoch writes on, to at least 1.5 times the width. So it never waits for the clock, and the width is at most about 1.6 times the writes of its busiest second.
Two epochs of one lane share a txid only if their sublanes overlap. With offsets among 1.5 million, that has a probability of at most (w1 + w2) / 1,500,000, whenever they claim and however long they run.

| Writes per second in both | Bound for any rule | Sublanes, at most | Whole lanes, at most |
|---|---|---|---|
| Up to 600 | 0.015% at 600 | 0.14% | 100% |
| 10,000 | 0.25% | 2.2% | 100% |
| 120,000 | 3% | 26% | 100% |

These are computed, for each pair of epochs whose txids cover the same seconds. The factor of 9 is 2 for the lanes, 1.33 for the room that a burst needs above the offset, 2 for unaligned intervals, and 1.6 for the width.
In a test of the allocator with offsets among a million, an epoch at 10,000 writes per second shared a txid with 200 of 200 epochs at 1,000 that claimed a second later in whole lanes, and with 1 of 200 in sublanes.

| Option | Why not, or why |
|---|---|
| One sublane for each opened store | A snapshot does not know that it is a copy, so it would share its original's for certain |
| A new offset in each second | Every second is then another draw, and a long run collides for certain |
| A jump to a random txid below the clock whenever the epoch's writes double | It needs no implied gaps, and so no format. But each of the 17 doublings of a day is another draw ([measured](bugs/WA1-forced-promotion-reuses-lost-txids.md#attempts-after-that-review)) |
| Sublanes instead of the two lanes | A store and its backup would share a txid with a probability above 0 |
| Widen only when the sublane reaches the clock | After an idle hour, a burst would get one sublane for each segment |
| The width as a field of the gap | Earlier programs of format 5 refuse it |
| The first gap between two sublanes is kept, and implies the later ones | Chosen. Every gap is still in its segment, so a reader without this rule keeps them all, and is right |

The repetition ends at the next kept gap. So an epoch that widens logs a gap that skips only its own end. One that reaches the end of its block, which takes over 300,000 writes per second, continues in the whole lane until a block lasts it for 10 s.

The simulator lowers the least width to 2 or 20 in two thirds of its seeds, so that its epochs skip and widen.

Costs, of which the effect on throughput and latency was not measured:

- An epoch with over 1,000 writes keeps a second gap, and two more for each widening: at most 37, or 1.5 kB, on the way to a million writes per second. An admin event at the end of a sublane shortens that by one txid, which keeps a gap too.
- A full sublane cuts its segment at once, so that no write waits for the gap: about one more segment, and one more change of the view, in each second at most, plus one for each widening.
- The difference of two txids is no longer a count of writes. The console took its rate from that, so the status now has `epoch_commit_count`.
- Txids stay nearer to the clock. And an epoch of few writes covers more seconds, so it meets a busy store of its lane more often if their claims are far apart: whole lanes were already near the bound on average over all times of the claims.
  But copies are mostly started together, or while their source runs.
- A node of an earlier commit of 0.5.0 does not know the implied gaps of a newer sequencer's view, and answers a read at such a txid until it is upgraded.

Programs of release 0.4 were run against a store in format 5 whose epoch had 17 gaps in 22,000 writes. At the txid before each gap, and at the next transaction's less 1, its Python client's scans and history, its commands `watch`, `diff`, `export` and `audit`,
and its example `audit_export.py` gave the expected answers. So did `restore` at one gap, and the watches and `live_cache.py` across all. Its tests of the examples, the patterns and the Python client's operations passed beside a writer that kept the txids skipping.
Only its console subtracts txids, and a node of 0.4, which serves that, cannot run in format 5.

### When the gap is recorded

With the epoch's first write, as in format 3. In its first segment, the gap would make a lost txid `history_expired` at once. But an idle restart would then move the committed txid, which would no longer be
the one that `backup` printed. Until that write a lost txid is above the committed one, and so `future_txid`.

## Refusing a gap

The argument that R2I7 had no fix assumed that every txid below the committed one is readable. No response ever holds a skipped one, so they are refused instead. The end of a gap stays readable, since programs subtract 1.

Every point passes `LogClient::confirm_txid`, which compares it with the txid up to which the node's view is complete. A shard's feed can be ahead of that, so the committed mark would admit a txid whose gap the node does not know yet.
Marks, floors, watermarks and resolved times are ends of segments or txids of transactions, and a gap starts at the end of the log. So none is in a gap, and no readable txid enters one. The simulator checks that of every answer.

| Keeping gaps | Why not, or why |
|---|---|
| Drop those below the floor | A node's view can be ahead of its floor, and an idle client's lost txid would pass for an expired one |
| Keep all, in a persistent map | Chosen. A gap takes about 40 bytes in a checkpoint, and a change of the view carries only the new one. Its epoch's claim stays forever too |

The checkpoints of format 3 kept 8 gaps. The upgrade finds each other one in the header of its epoch's first write, by a galloping search, and logs it again. The time index would show them too, but has an entry for every segment.

## Cursors

A gap records the random ID of its claim, and a cursor holds a hash of the ID that precedes its snapshot. Two stores that accept a txid and agree on that ID have the same log up to it. This needs no request, unlike naming the
current claim, and a copy continues a cursor whose snapshot it has. Cursors of earlier releases have no such ID, so only their txid is checked.

## Clients

Each call names the newest claim and the highest txid that its client has seen. A stream is one call, so a pipelined get costs the node nothing more. It ends when either side changes its history ([WA2](bugs/WA2-open-pipeline-hides-lost-write.md)).

That does not keep an idle client from a clone, which has both ([W2](bugs/W2-client-follows-address-into-another-store.md)).

| Option | Why not, or why |
|---|---|
| An identity from the cluster secret | A clone may have the same, and a rotation would disconnect every client |
| Node IDs in the topology | A restarted node is refused until the next topology, and a direct client has none |
| Only the exact current claim | After a failover, a client whose configured endpoint is down could open no call |
| The node has met the claim's sequencer | After a rolling restart, no node has met the claim of a client with long streams |
| Some node has survived each takeover since the claim | Chosen |

Nodes tell a new sequencer the first epoch of that chain, and the view passes the lowest on. No process joins a cluster on another bucket, so a clone's chain starts after every copied claim.
So does that of a cluster whose nodes have all restarted. A client therefore accepts a new chain only at a configured endpoint, once every other node has failed.

A node that has met no sequencer names the claim 0. Independent model tests found two faults there. Such a stream counted as a survivor of the client's cluster,
so every new call was refused for good (V1). And a node without a sequencer did not check the txid of a client without a claim.

Clients of 0.3 repeat their first `logkv-store` header, which is now a claim. They cannot say whether an address is configured, so a copy that has that claim accepts them.

## Limits

- A bare txid can name two histories of one lane if both stores keep running, or if the bucket's clock is wrong at a claim by an amount that the copy does not show.
- A time between a copy that keeps the modification times and its start resolves to the copy's last txid, as one during an outage does ([WA3](bugs/WA3-restored-store-resolves-lost-time.md)).
- A client's claim advances with each call, and its txid with each response. Between two calls, a txid of a later epoch is checked as a bare one.
- A client whose configured endpoints are all gone does not survive a restart of the whole cluster, which it cannot tell from a clone. It did in 0.3. Its errors name the refusal.

## The time of a restart

A restarted sequencer assigns its first txid 1.05 s after its claim, so every request before the claim delays the first write. It now reads the newest claim while it tests the bucket, and checks
the checkpoint's terminator while it reads the headers. `restart_of_everything…` took 1.80 to 2.18 s of virtual time, above its limit of 2 s on 7 of 24 seeds. It now takes 1.59 to 1.85 s on 64 seeds.
