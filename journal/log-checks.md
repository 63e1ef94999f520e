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

## Release 0.5: the exact check

The allowance of 300 ms let a gap pass ([DL6](bugs/DL6-writes-acknowledged-beyond-gap.md)), and the HEADs flooded a slow bucket ([HG7](bugs/HG7-slow-bucket-gets-head-requests.md)).
The rule is now in `leadership/log_end.rs`, without any time in it, and the choice of requests in `check_schedule.rs`, on which no guarantee depends. More than three due segments get one listing, and fewer get HEADs.

Virtual time, `reference` latencies, 2,000 writes and one seed. At list prices, a listing costs as much as a PUT or 12.5 HEADs.

| A write every | HEADs for each PUT: before, after | Listings for each PUT | p50 / p99 before, ms | After |
|---|---|---|---|---|
| 5 ms | 2.6, 0.9 | 0.97 | 180 / 207 | 183 / 222 |
| 20 ms | 2.9, 1.2 | 1.06 | 164 / 202 | 168 / 217 |
| 50 ms | 5.7, 1.7 | 1.74 | 154 / 202 | 159 / 217 |
| 100 ms | 12.2, 9.8 | 0.14 | 157 / 203 | 156 / 202 |
| 400 ms | 9.8, 9.4 | 0 | 153 / 203 | 155 / 202 |

With 12,000 writes 5 ms apart, p99 / p99.9 went from 207 / 221 to 219 / 243 ms, and with the faults of `degraded` from 368 / 406 to 375 / 415 ms. While every request took 2 s longer for 15 s, 114,754 HEADs became 769 HEADs and 280 listings.
The medians of a failover, 0.78 s after a kill and 1.16 s after a pause, became 0.77 and 1.18 s. A planned handoff now waits for two listings, which it starts at its claim, or reads the segments if those fail ([HG20](bugs/HG20-handoff-needs-listings.md)).

At the peak load that is about 140 listings and 120 HEADs a second, or $1,950 a month instead of $400. With `--eager-hedging` every upload has two attempts, so 32 segments stay in the set and sparse writes get listings too.

The latency is inherent. A segment that was cut just before another may land up to 200 ms after that one's start, and only a request that takes effect later can find it. So a segment that a finished upload waits for
gets a HEAD every 5 ms, even before its own response arrives.

The check of the last committed segment must again start within 150 ms of an upload's end, not 200. That concerns only writes in flight at a loss, which no promise covers.

### What lost

| Variant | Result |
|---|---|
| Only listings | Not built. On MinIO, a listing of 25 keys took 3 ms in a small directory, 9 ms among 10,000 entries and 38 ms among 100,000, and a HEAD 2 to 7 ms. An epoch gains 12 million segments a day at the peak load. So HEADs take over while listings are slower than two uploads, or omit a durable segment |
| HEADs for up to 12 segments, where they are cheaper | p99 of 266 to 268 ms at a write every 20 or 50 ms, since a commit waits for the slowest |
| A listing every 12 ms, and no HEAD for a segment in flight | 0.56 listings for each PUT at a write every 5 ms, and a p99 of 239 to 246 ms |
| A listing every 25 ms, and HEADs every 10 ms | 0.31 listings for each PUT, and a p99 of 235 to 238 ms |
| A backoff that counts all pending requests | With every third check delayed by 3 s, a p99 of 308 ms, against 273 in that version. It now counts those since the last success |

The tests of backpressure took a write of over 250 ms for a delayed one, which about one segment in 3,000 now is. They now run twice: with that limit and reads that take no time, and with the usual reads and a limit on the time until the cut.

One wrong guess: the p99 of sparse writes first rose to 250 ms, which looked inherent too. The check before a checkpoint had required the upload in flight, whose write then waited for a HEAD of its own segment.

## Release 0.6: checks with deadlines

The exact check cost a listing for each segment. A store with 100 writes a second paid $2,760 a month, and on 24 stripes a write took 322 ms where its PUT allows 195.

There were three causes.

1. **A segment waited for checks that only later ones needed.** An upload that finished handed its requirement to each earlier one still in flight. The slowest upload, which every commit waits for, so needed checks
   that started up to 100 ms after its own start, and only dense checks hid that. Uploads are now confirmed in slot order, each by the stated rule alone.
2. **Every upload started a check.** A check now has a deadline, at which the first commit that needs it is expected, and repeats after a third of the time that remains. That replaces five intervals.
3. **A listing of a striped bucket waits for the slowest of 24 requests**, which takes over 180 ms at the median. A striped bucket now gets only HEADs.

A small store also paid for a PUT for nearly every write. A segment with fewer than 32 records is now cut 30 ms after the previous one, or after half of an upload's time if that is less. Fewer overlapping uploads return most of the wait.

Virtual time, `reference` latencies, writes at random times for 40 s or more, and one seed. The price includes the lease probes.

| Writes/s; stripes | Release 0.5: p50 / p99, ms | PUTs, listings, HEADs a second | $ a month | Now | | |
|---|---|---|---|---|---|---|
| 2 | 160 / 226 | 3, 0, 38 | 112 | 162 / 221 | 3, 0, 36 | 107 |
| 20 | 168 / 226 | 21, 30, 65 | 767 | 173 / 228 | 18, 21, 51 | 600 |
| 100 | 178 / 220 | 85, 91, 87 | 2,412 | 180 / 228 | 33, 35, 31 | 954 |
| 100, evenly spaced | 175 / 220 | 101, 105, 110 | 2,839 | 184 / 232 | 33, 35, 31 | 964 |
| 1,000 | Not measured | | | 179 / 227 | 35, 36, 35 | 998 |
| 2,000 before, 5,000 now | 184 / 221 | 143, 141, 110 | 3,846 | 185 / 216 | 140, 46, 135 | 2,598 |
| The same; 24 | 242 / 350 | 143, 2,943, 10 | | 189 / 225 | 140, 0, 2,170 | |

With the new checks but a cut every 7 ms, 100 writes a second had 181 / 218 ms for $1,750.

Real processes on a busy machine, with HTTP writes for 15 s, three times alternately. The new code was a development build.

| | Release 0.5 | Now |
|---|---|---|
| 100 writes/s: p50; p99, ms | 179, 184, 187; 221, 225, 237 | 182, 189, 189; 230, 238, 243 |
| All requests of that store, $ a month | 2,216, 2,231, 2,231 | 982, 935, 940 |
| 24 stripes, 200 transactions of 32 keys a second: p50; p99, ms | 266, 274, 332; 359, 374, 1,375 | 202, 205, 208; 346, 445, 826 |

In the last of those runs on stripes, one stall decided the p99, and the slowest write of each other second took 237 to 269 ms. A release build on an idle machine had 189 / 225 ms in both of two runs.

### What lost

| Variant | Result |
|---|---|
| A listing only where it saves 12.5 HEADs, which is its price | At 100 writes a second it chose HEADs, 471 a second, for the same bill and 191 / 240 ms. A commit waits for the slowest of eight HEADs, but for the fastest of its listings |
| A listing only if more than three segments are due at one instant | With a write every 50 ms, the segments' checks drifted apart and stayed HEADs, 9 for each PUT. Those that are due soon now count too |
| Moving a check forward to an upload's start | 3 to 5 ms less at the p99 for a third more listings, about as with shorter intervals |
| Repeating after a sixth of the time, everywhere | 49 instead of 32 listings a second for 3 ms of the p50. It is kept where only HEADs are sent |
| On stripes, repeating after a twelfth | 187 / 221 ms for 3,145 HEADs a second |

At multiple 1.5 the store's requests still cost $4,070 to $4,120 a month, against a target of $4,000. Full segments decide the PUTs there, so they are now cut at 1,408 KiB instead of 1,280. That adds an estimated 1.7 ms to a write at that rate.
The saving is not established: the one run since was overloaded by its first use of the memory, failed 7% of one operation, and cost $4,051.

The first version dropped part of the rule for slow uploads ([DL18](bugs/DL18-writes-acknowledged-after-loss-in-handoff.md)): it checked only the segments through the slow one, although a later one may have superseded an earlier one.
No test failed, so `log_end.rs` has one now.
