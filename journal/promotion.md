# Promotion: a handoff across buckets

## Problem

A [continuous copy](continuous-copy.md) has the log within a second. Starting a cluster on it was a restore: the last second was lost, and nothing stopped the source.
Two buckets share no atomic operation, and the command, the followers and every server may be killed or paused at any step.

Release 0.6 no longer makes a fenced source a copy ([fenced roots](fenced-roots.md)), which some options and hazards below assume.

## The steps

| Step | Object | What it excludes |
|---|---|---|
| 0 | The log up to the source's end, and for a backup the record `Following` | A fence for a copy that cannot start ([HG2](bugs/HG2-promotion-fences-unusable-copy.md)), and a sequencer that would open a backup |
| 1 | A *terminal* claim in the source, whose claimant is the copy's ID | Any later sequencer, and the promotion of a second copy |
| 2 | Seals in the source, by the takeover's code | Any later acknowledgement |
| 3 | The record `Promoting`, and then the rest of the log | A follower's deletions and bases |
| 4 | A claim in the copy with the same claimant, and after step 1 the same epoch | A follower's later epochs |
| 5 | Slot 0 of that epoch, which links to the last kept segment | A follower's uploads in flight, and another run's choice of an end |
| 6 | The record `Opened` | |

Every run derives the same objects, or accepts those that it finds, so there is no owner and no timeout. The command waits for no lease of the source: the claim of step 4 inherits `max_lease`,
and the first sequencer waits for that after its own claim, which follows step 1. A read horizon ends within its lease.

## Options

| Question | Option | Outcome |
|---|---|---|
| The end of the copied log | Let the first sequencer seal it, as in any takeover | A paused follower can extend the log after `--force` has printed its txid. The model shows it (`RecordEndOnce`) |
| | Delete the later segments for `--through` | A day has 11 million, and a txid inside a segment is still impossible |
| | One segment of the promotion's own | Chosen. For `--through` it holds the kept part of the segment with that txid, without the records that follow it |
| The claim in the copy | The terminal claim's bytes, opened by another object | A backup of the promoted store would be fenced |
| | The same epoch and claimant, but not terminal | Chosen. Claims are compared by claimant, so the old source is a plain prefix and follows without a special case in the follower |
| Clients | Let the new cluster accept every client of the old one at once | After `--force`, a client with streams to both would mix two histories |
| | A fenced node refuses with the terminal claim as the client's position | Chosen. The rule for a restarted cluster then applies, and only the promoted copy has that claim. The Rust client needed no change |
| Fenced processes | Resume when their bucket is promoted again | Their state lacks the base, and their handshakes skip the bucket's test. They need a restart, unless they started after the fence |

## Hazards found while designing

- Once the old source follows, its newest claim names the *successor's* sequencer. A paused node that has passed the bucket's test would join that cluster, and index into the wrong bucket.
  So each claim inherits `promotion_epoch`, and a process walks those back to the first claim that it read.
- A shortened retention has no txid, so the newest base *at* the txid of `--through` may already have it. The search takes the newest base below.
- `--through` leaves manifests beyond the log, which the check for lost segments reports. It now skips the discarded range.
- A follower of a fenced source saw an idle log, and would have kept its nodes' leases fresh while revocations continued elsewhere.
- A client reaches a node on the copy before that has its claim or txid. The node must answer `unavailable`, since `unauthenticated` is final.

## The role of a root

A root without records is a store only with an object that no unopened copy has, so no deletion turns a copy into a store, unless only releases without `origin` have written what remains. [DL16](bugs/DL16-waiting-sequencer-trusts-old-record.md) has the evidence and the alternatives.

## Nodes on a copy

They reuse the path of a node without a sequencer, but read only up to the newest record, and keep their headers across bases. The view's lease ends 19 s after the record's `complete_time`,
by the destination bucket's clock. The record's own modification time would not do, because a paused follower's PUT lands late.

## Checks

`sequencer/model/promotion.rs` explores two sequencers, a follower and two runs, with `--force` (701,884 states) and without (67,088). Each of its eight rules, when dropped, yields a violation. `--through` and deletions are not in it.

`logkv-simulator --promotions` runs both clusters, and kills or pauses the command at random requests. It found that a node which had stopped after `--through` still named the discarded log's gaps in its errors.
It found a busy loop too: a fenced node refused calls at once, and its indexer relies on their timeouts to pace its retries. Only a node on a copy, which has no indexer, now refuses at once.
It also showed a stated limit: a source that returns after `--force` assigns higher txids than the promoted store, until it is fenced.

## Limits

- The source's last 20 s of revocations can be unknown to one of its own nodes that reaches neither bucket, as in any partition.
- A client that has seen a terminal claim must restart if a *different* copy is then forced, or if the fence of a returned source is in a later epoch than the promotion.
- Nothing deletes the records that a copy had retained at its promotion.
- A clone whose log continues the whole copy passes for its source.
