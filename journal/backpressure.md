# Backpressure

Status: the pressures remain. [One rate for each shard](write-rates.md) has replaced the delays and the weights.

## Problem

The tails must stay below 1.2 million records in total. Writers should be slowed before they are refused, a stalled shard should not
affect the others, a flooding tenant should be throttled first, and one healthy shard must be able to take the whole write rate.

## The pressure on a shard

| Option | Behavior |
|---|---|
| A fixed share of the bound per shard | One hot shard of 16 gets 75,000 records, which is 0.6 s of the peak rate. Rejected |
| A multiple of the free capacity, as in a switch's shared buffer | Isolates shards. But when all 16 stall, delays begin at 97.4% of the bound and refusals at 98.5% (computed): there is no gradual phase. This was the first version |
| The bound that would be used if no tail were larger than this one | Gradual in both cases, but two shards that stall in turn can fill the bound. It would also delay a healthy store at 1 million writes/s, whose tail is legitimately large |
| **The higher of the last two, the last only for a tail older than 2 s** | Chosen |

Every shard stalls for 30 s, with writes at a tenth of the bound per second, as 120,000/s are of the default. Virtual time, a bound
of 10,000, 200 tenants (`cargo test -p logkv-sequencer --test log stall_of_every -- --nocapture`):

| Second | Tail | Prompt | Delayed | Throttled |
|---|---|---|---|---|
| 5 | 5,000 | 1,000 | 0 | 0 |
| 6 | 5,990 | 613 | 387 | 0 |
| 8 | 7,775 | 255 | 745 | 0 |
| 10 | 9,561 | 39 | 64 | 897 |
| 12-29 | 9,927 | 0 | 0 | 1,000 |
| 30 (indexing resumes) | 9,927 | 320 | 0 | 680 |
| 31-39 | 320-1,019 | 1,000 | 0 | 0 |

With one of two shards stalled, all 30,000 writes to the other were prompt.

Pressures are computed when a segment is cut or committed, not per write. That was too coarse for a burst of delayed writes, which
took the other shards' capacity between two updates, so a shard under pressure rechecks the free capacity for each write.

On real processes at multiple 1, writes were delayed from 4 s into the stall and refused from 7 s, the tail stayed at 1.19 million, and the
full rate was back 2 s after the end. Get p99 fell during the stall, and was 270-390 ms in three seconds of the recovery, when every shard flushes at once.

The isolation of one stalled shard has a limit. At multiple 0.1 with a tenth of the bound, no write was delayed for 39 s and none failed for 98 s. The delays
then rose and fell with the other shards' flushes, every 5 s, because the stalled tail is measured against the capacity that they leave.

With the shards reported separately, and 100 B values, the others had no failure for 80 s. Then 16,683 of their writes were throttled, in the second or two around each flush.
At this rate they flush by time, and together hold half of the bound just before they do. So near the bound a stalled shard does affect its neighbors. A stalled shard now leaves free what the
healthy tails held at their peak in the last 10 to 20 s, and in one more run no write of theirs failed. It was not measured at multiple 1, where the healthy tails are a quarter of the bound.

## Which tenant is slowed

The first version had two classes, split at 0.2% of recent writes, and counted refused writes too. A heavy tenant that kept retrying
would stay heavy and be refused entirely, and the threshold fit only one distribution.

Now a write feels the pressure times a weight: the square root of the share of accepted writes that came from tenants no heavier than
its own. The heaviest tenant has 1 under any distribution, and a refused tenant becomes lighter until it gets its share. A tail that is
10 s old has no working indexer, so there every tenant has at least 0.85.

One tenant offered 15,000 writes/s to a shard whose indexer and bound allowed about 10,000, beside 199 light tenants. In one run it had 101,250
writes accepted and 48,750 throttled in 10 s. All 3,000 writes of the others were prompt.

## Limits that operators set

`writes_per_s` is enforced on the sequencer, the only process that sees all of a tenant's writes. Dividing it among the nodes would
fail a tenant whose client uses one node. It allows a burst of one second, and costs nothing while no tenant has a limit.

## Not covered

If the sequencer's CPU or link is the bottleneck, writes queue in the nodes, up to 384 MiB per connection, and are then refused
without regard to the tenant.

## Rate limiters

A tenant's read and write limits had a copy each of the generic cell rate algorithm, and now share `RateLimiter`. It is 10 lines, because a
transaction may have more mutations than the burst, and must then overdraw it instead of being refused forever. The token bucket for bucket requests
stays apart: its rate changes with every response, and each priority has its own threshold. No library was built in or measured for either.
