# Hedging log uploads

## Problem

Segments commit in order, so one slow PUT delays every later write. On a bucket where 1% of requests take 0.5 to 3 s and 1% fail, a
real cluster had a write p99 of 672 ms on a busy machine, against a limit of 450 ms.

At 143 segments/s, 2.1% of PUTs need a second attempt, and that one fails too about every 16 s (computed). Each such stall lasts about
600 ms and catches roughly 1% of all writes, which is exactly the p99.

## Options

Virtual time, 12,000 writes over 60 s, one seed (`cargo test -p logkv-sequencer --test log hedging -- --nocapture`). Latencies are p50, p99
and p99.9 in milliseconds.

| Policy | Healthy bucket | PUTs per segment | Degraded bucket | PUTs per segment |
|---|---|---|---|---|
| One more attempt after 215 ms or a failure | 181, 207, 209 | 1.00 | 193, 431, 575 | 1.02 |
| **Two more attempts at once** | 181, 207, 209 | 1.00 | 193, 393, 466 | 1.04 |
| Two attempts from the start, too | 174, 205, 209 | 2.00 | 174, 208, 356 | 2.02 |

The second is the default, since it costs nothing on a healthy bucket. On an overloaded one every PUT is late, and doubling would
triple the load, so each success earns only 0.05 doubled attempts.

The third is `--eager-hedging`. It nearly removes the effect of a degraded bucket, but doubles the log's request bill and the upload's
share of the sequencer's link, which is the scarcest resource of a cluster.

## On a real cluster

The peak mix at multiple 1 on the `degraded` profile, 70 s each on an idle 32-core machine:

| Policy | Write p50 / p99 / p99.9, ms | PUTs/s | Requests per month |
|---|---|---|---|
| Delayed (default) | 208 / 469 / 553 | 196 | $2,670 |
| Eager | 193 / 297 / 418 | 334 | $4,540 |

The default missed the limit of 450 ms by 4% here, 76 ms above the simulation. The simulation delays a slow PUT's effect, but the stand-in lets it take effect at any time, so about a fifth
(computed) are stored when they are hedged. Both hedges then conflict, and only afterwards read the object back. A repeated upload now reads the slot at once too, for a twelfth of a PUT's price.
The write p50 / p99 / p99.9 went to 207 / 393 / 436 ms (one run, with other changes since).

Delayed hedging stays the default: eager hedging costs 70% more on every bucket, and takes a third more of the
sequencer's link (computed), for a gain that a healthy bucket does not show. Switching to it automatically while PUTs are slow was not built, because an overloaded bucket looks the same.

## Cut policies

120,000 writes/s of 1 KiB on the `reference` profile, 15 s each on the same machine. A segment is cut at the interval or the size, whichever comes first.

| Interval, size | Write p50 / p99 / p99.9, ms | Log PUTs/s | Requests per month | Bytes uploaded per byte of log |
|---|---|---|---|---|
| 2 ms, 256 KiB | 195 / 210 / 224 | 571 | $8,070 | 1 |
| **7 ms, 1 MiB** | 196 / 223 / 237 | 142 | $2,420 | 1 |
| The same, with eager hedging | 190 / 222 / 225 | 283 | $4,330 | 2 |
| 20 ms, 4 MiB | 213 / 258 / 274 | 49 | $1,200 | 1 |
| 50 ms, 8 MiB | 272 / 334 / 342 | 19 | $820 | 1 |

The second is the cheapest within the limit of 250 ms. Smaller segments gain little in the median, since a commit waits for the slowest of more uploads. Larger ones lose twice,
in the wait for the cut and in the transfer.

## A measured delay

The delay of 215 ms was the `reference` profile's slowest request. It is now 1.1 times the 96th percentile of the last 256 operations of the kind. Virtual time, as in the first table:

| Bucket | 215 ms: p50, p99, p99.9 | PUTs per segment | Measured | PUTs per segment |
|---|---|---|---|---|
| `reference` | 181, 207, 209 | 1.00 | 181, 207, 209 | 1.00 |
| `degraded` | 190, 369, 406 | 1.04 | 190, 382, 418 | 1.04 |
| `long-tail` (median 30 ms, p99 410 ms) | 125, 259, 337 | 1.05 | 114, 240, 269 | 1.08 |

The gain on the long tail is smaller than expected, because its 96th percentile is 162 ms. A lower quantile would trade PUTs for latency, which `--eager-hedging` already offers.

On separate machines the network adds to every upload, and the fixed delay repeated 8 to 15 PUTs a second of 145. The measured one repeats 1 to 2, on a better machine for the sequencer.

## The limit on concurrent attempts

Two doubled hedges made 5 attempts, above the limit of 4. The first timeout then left 4 running, so no retry started until the next one. With uploads of 2 s and a hang of 5 s, that was after 10 s,
and the write failed: `uploads_that_hang…` did on 3 of 24 seeds. A hedge is now doubled only within the limit. On 64 seeds, none fails and the slowest write takes 8.8 s.
