# Hedging log uploads

## Problem

Segments commit in order, so one slow PUT delays every later write. On a bucket where 1% of requests take 0.5 to 3 s and 1% fail, a
real cluster had a write p99 of 672 ms on a busy machine, against a limit of 450 ms.

At 143 segments/s, 2.1% of PUTs need a second attempt, and that one fails too about every 16 s (computed). Each such stall lasts about
600 ms and catches roughly 1% of all writes, which is exactly the p99.

## Options

Virtual time, 12,000 writes over 60 s, one seed (`cargo test -p logkv-log --test log hedging -- --nocapture`). Latencies are p50, p99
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

The real cluster was not measured again after this change.
