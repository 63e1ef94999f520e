# The cost of checking the log

## Problem

While an upload was in flight, a check ran every 10 ms and at each upload's start, with HEADs for the last committed segment and three others in rotation ([L18](bugs/L18-survivors-of-a-restore-in-place.md)).
That raised the request bill at multiple 1.5 from $3,700 to $5,100 a month. It also explains the reads of `cold_restart`: with 100 nodes, 35,129 of 40,886 GETs and HEADs were these.

## Change

What a commit requires is nearly the same; requests are now made only for it. A segment gets one check when it is superseded, and others only while an upload needs a newer confirmation.
Those repeat after 20 or 25 ms, and after 10 ms once a commit waits. Uploads share the checks of the head. Two conditions changed, both within the stated 300 ms:

- The head's check may start 200 ms before an upload's end, instead of 100. With 150 ms, which the tables below used, and a third of the checks lost, p99 was 203 to 215 ms.
- An upload that starts while over four segments need checks keeps the allowance of 300 ms if their number falls meanwhile.

## Results

Virtual time, `reference` latencies, 2,000 writes and one seed.

| A write every | HEADs for each PUT: before, after | p50 / p99 before, ms | After |
|---|---|---|---|
| 5 ms | 5.5, 2.6 | 181 / 207 | 181 / 208 |
| 20 ms | 11.7, 2.9 | 164 / 202 | 165 / 202 |
| 50 ms | 23.1, 5.6 | 153 / 203 | 155 / 203 |
| 100 ms | 27.6, 12.3 | 156 / 202 | 156 / 202 |
| 400 ms | 19.6, 9.8 | 153 / 202 | 152 / 202 |

With the faults of `degraded`, p50 / p99 went from 188 / 363 to 192 / 386 ms. The variants below ranged from 361 to 386 ms there, without a trend.

With real processes, the writes of multiple 1.5, half of its keys and few reads, one run of 60 s had a bill of $4,452: $2,580 for the log's PUTs, $840 for its HEADs, $767 for `index/` and $200 for `snapshots/`.
The machine stalled for a third of that run, which multiplies the HEADs; its quiet seconds had 610 a second, or $640. So the checks alone do not reach $4,000, and segments are now cut at 1.25 MiB instead of 1.
That should save a fifth of the log's requests, for a bill of about $3,600, and add 3 ms to an upload. Both are estimates.

## What lost

| Variant, at a write every 5 ms | HEADs for each PUT | p99, ms |
|---|---|---|
| Checks only every 25 ms, repeated after 100 ms | 1.7 | 236 |
| Repeated after 70 ms | 2.0 | 217 |
| After 50 ms | 2.2 | 214 |
| After 30 ms, with the head's age of 100 ms | 2.5 | 210 |

The wrong guess was that one HEAD for each segment would do. A segment is superseded about 145 ms after its upload, not 105, and a HEAD takes up to 200 ms, so a slow upload needs an earlier check too.

One listing every 100 ms would cover all segments for the price of 125 HEADs a second. It was not built: MinIO reads a whole directory for a listing, and an epoch's has millions of segments.

## Segments of a large cluster

With 500 nodes, commits are 50 ms apart, so a cut every 7 ms bought nothing. A commit now has at most three segments that are not full. That is 60 PUTs and an estimated 175 HEADs a second, instead of 140 and 770.
