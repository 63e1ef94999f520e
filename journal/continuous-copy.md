# One copy for backups and for another region

## Problem

Every backup was a full copy through one process and one endpoint: an estimated week for 720 TB. A lost region therefore cost weeks of writes.

The log alone is easy to follow, but it is not a store. Its `CommitManifest` records name layers that the source deletes 5 s after it has replaced them, and an image takes
tens of seconds to copy. A copy whose log is ahead of its layers would replay to manifests that it lacks.

## Options for the index

None but the last was built.

| Option | Why not, or why |
|---|---|
| Upload a segment only after the layers that it names | The lag is that of the largest image, and after an outage those layers are gone |
| Build every layer in the destination | It saves most of the traffic, but one process cannot index what hundreds of nodes do, nor a first copy of 720 TB |
| Adopt manifests shard by shard | Shorter tails behind one large image, but the floors, snapshots and tails of several states must be merged |
| A *base*: one whole state of the source, with a flag that makes replay skip later manifests | Chosen. Sequencers, `verify` and a restore read a copy with the code that reads any store |

A longer tail is the only effect of a late base. The copy's own sequencer ends the flag with the record `OpenCopy`, which names the copy, so a copy of that store keeps its own flag.
The base is under `copy/`, and a record names it. Among the checkpoints, a paused follower's late base could have replaced the one from which a sequencer had started.

Building layers remains the fallback of a slow link, once the rounds stop getting shorter. It now starts at the first missing delta and finds its segment through the time index.
It used to start at the last image, and to read the log from its oldest segment.

## Fencing

- Records form a dense sequence, and each run takes over by appending one. Expired records are deleted, so an append is confirmed by a listing.
- A sequencer opens a backup with the same compare-and-swap. The first idea, to check the claims after the record and the record after the claim, let a paused backup
  close a running store.
- Toward the log, a follower is one more predecessor: it writes claims and segments in a sequencer's order, so the usual claim and seals fence it.
- It uploads up to 256 segments at once. Keeping the source's window would have kept `committed_end` meaningful, but a follower could then never catch up. Readers
  instead accept a gap above the record's head until the copy has a checkpoint of its own.

## Expiry

Deleting the difference between two bases needs no listing, but never finds the uploads of an interrupted round or of a paused follower. So a pass lists the layers,
at most four times per deletion delay, and never the retained log. An object is garbage if it is older than the oldest retained base, and that does not reference it: the source never references
a dropped object again. A base with manifests of its own lists the source's names that it omits. A backward step of the destination's clock by more than the delay could
delete a layer of a base between the oldest and the newest.

## Dividing a verification

Each part must choose its share without knowing the others' states, so segments go by blocks of slots, and layers by the shard in their name. Comparing a delta with the log
needs all segments. Reading the other parts' headers would have left every part with every request. The checksums add up, so each part saves its own sums at the deltas' ends, and the last adds them.
The first version recorded only the ends of its own deltas, and compared nothing; `parts_of_a_verification_together_equal_the_whole` showed that.

## Measurements

`docs/backups.md` has the results. The machine's load average was 50 to 100 throughout.

- **Lag.** The limit is two listings, a GET and a PUT: about 1.1 s if each takes the profile's maximum. Four of five runs had a p99 of 0.9 to 1.1 s. The cause of the fifth's 2.3 s is unknown.
- **Effect on the source.** Undecided. Write p99 of the whole mix was 9.9 to 11.5 s with a follower, and 3.2 and 9.2 s without. With writes only, it was 2.0 and 0.6 s with, and 1.5 s without.
- **Parts.** With 1.8 GB, four parts reached 67% of linear for the copy and 85% for `verify`: the start and the completing run are not divided, and the largest share was 14% above the mean.
  With 5.7 GB the copy reached 79%, and 82% in one run after a part read the state while it joins.
- **Simulator.** 160 seeds of `--copies` verified 2,875 copies, with 459 killed followers. Two failed in the source's own history, which a follower only reads: two admin events had one request ID,
  and a key expired early after clock faults. The latter is not explained.

## A test that was wrong

One more listing at a process's start shifted the random latencies of `writes_resume_within_two_seconds_of_a_failure`, whose median of 20 seeds became 1,209 ms against a limit of 1,200. Over 300 seeds
it is 1,168 ms, and 3 of 15 groups of 20 exceed the limit. The test now takes 100 seeds, with the same limits. Another model checked that change.
