# Usage for billing

## Problem

Release 0.3 had only sampled rates of ten tenants. Billing needs each of 40,000 tenants by the hour: writes equal to the log, reads never counted
twice, and both through failovers, retention and restores. A month of hours is 29 million rows, so they belong neither in checkpoints nor in memory.

## Options

Only the last was built; the others' costs are estimates.

| Option | Outcome |
|---|---|
| Rows in a system tenant, written by the indexers | Backups and fencing come free. But a read would take a txid, a month is about 600 MB of live state in one shard, and a cursor that falls behind a short retention loses writes |
| Counters in each shard's manifest | `rebuild-index` would lose them, and splits must divide them |
| An object for each node and interval | Its cost is tenants times nodes |
| Each tenant's sums in every segment header | A successor would need no segment bodies, but it adds about 1.3% to the log at 1 KiB values and 8% at 100 bytes |
| A control record every 4 s, and archived totals | Chosen |

## Design

- A record names the position up to which it has counted the log. The sequencer counts a segment when it has just assembled it. A successor reads the
  bodies of the uncounted ones, normally under 4 s of the log ([WA7](bugs/WA7-usage-falls-behind-after-failovers.md)).
- A node repeats a report until a committed record has its ID. So a sequencer's crash loses no read, and a node's crash about 4 s of them.
- Totals are cumulative since the store's start. Any period is the difference of two archives, so a month costs two GETs and not 720.
- An archive is a pure function of the records, and is named by their end. Two sequencers write the same bytes, and a copy may skip `ArchiveUsage`.
- The deletion boundary waits for the archive. Everything short-lived is in the log, so a copy that ends at any txid has its usage.

A first version gave each record a segment at once. A sparse write that followed then waited for two uploads, which raised a test's p99 to 215 ms
against its limit of 205. A record now waits 250 ms for a segment of writes.

## Where reads are counted

On the node that has the client's request. A replica would count the hedges and retries between nodes. A client's own hedge is a second request:
a flag that made it free would let a tenant set that flag on every read.

A counter for each tenant is a cache miss for each get ([tenant-operations.md](tenant-operations.md)). So a thread appends the name and the size to a buffer
of its own, and another task adds up 64 KiB at a time.

## Periods

Rounding outward bills an hour twice where two periods meet off the hour, as months do in India. Refusing such times rules out `to_time=now`.
An hour therefore belongs to the period in which it starts.

## Measurements

One run each, with the test profile's binary on a loaded machine.

In the peak mix at multiple 0.1, with 40,000 tenants and 300,000 keys in memory, 72 of the servers' 4,417 `perf` samples had this code in their stack, which is 1.6%.
Counting reads took 28, and the sequencer's totals and schedule, whose cost follows the tenants and not the rate, 21.

| Median of 5, in ms, on the `instant` profile | HTTP | Python | Command line |
|---|---|---|---|
| All of 10 tenants | 4 | 7 | 17 |
| All of 40,000 | 167 | 157 | 118 |
| One of 10; of 40,000 | 5; 8 | 4; 5 | 20; 13 |
| Setting a quota among 10; among 40,000 | 14; 15 | 10; 11 | 28; 27 |

The writes of 40,000 tenants were listed 4.3 s after the last. A tenant with 285,000 keys was refused 1.9 and 2.6 s after it had crossed its quota,
and a put directly after its deletes took 0.11 s.

## Left open

- Rows are never removed, so the totals grow with every tenant that has ever existed.

## Leads that were examined

- **A move back across an hour's end skips that hour's archive.** Refuted. A source is converted only if its successor continues its whole log, so both have the same records, and the source has every hour's archive up to its own newest.
  A copy takes all later ones. Two runs of the real programs with a retention of 10 s, with the first move 12 s before an hour's end and 25 s after it, billed each hour's writes exactly after the move back, and `verify` found no problem.
- **Fences are neither rate-limited nor billed.** A node slows them to `writes_per_s` ([SE3](bugs/SE3-fence-checks-stall-sequencer.md)). They change no key, so no field of the usage counts them, like the other calls that only read or set a setting.
- **A deleted tenant's token labels stay in a snapshot after the tokens have expired.** From reading, they do, in two places. The event `create_token` has the label and the prefix, and nothing may alter an event. The catalog must list a token for one
  retention after its expiry, so its bytes can only start to expire then. The page on tenants claimed less for the labels, beside those two promises, and was changed. A review found that a narrowed promise, so it is the open bug [SE15](bugs/SE15-admin-history-keeps-token-labels.md). Deleting a deleted tenant's entries at once would gain nothing while its events remain.
