# Range scans, reverse scans and batch gets

## Problem

"The latest 20 orders" scanned the whole prefix, since a scan had only a lower bound and one direction. Reading several
keys at one snapshot took one get to learn a txid, and then one get for each other key.

## One merge for both directions

The options in this section were compared by reasoning. Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Scan forward from a guessed earlier key, and reverse the page | The cost follows the guess, not the page |
| A second, descending merger | Repeats the rules for versions, the tail, pauses and dead ranges |
| One merger with a `Direction` | Chosen |

Positions are *boundaries* between keys, so one string means the same in both directions. An inclusive key would not
do: a key has a successor (append a zero byte), but no predecessor. Dead ranges were already pairs of boundaries, so
either direction skips what the other has crossed.

Entries are ordered by key and then from the newest version, so a reverse cursor arrives at a key's oldest version in its
run. The runs' txid ranges are disjoint, so that version orders the cursors as well as the newest would. Only the run that
has the visible version seeks back to it. No cursor steps through a key's versions.

Three details matter:

- A scan that ends at `end_before` records its dead range up to that bound. Recording it to the end of the prefix, as before, would hide live keys.
- A cursor's read-ahead fetches 256 KiB from its block. The mirror image would name a slightly different, partly uncached range at each
  block, so a reverse cursor fetches from an aligned offset.
- A scan without the new options keeps its cursor format, so a cursor survives the upgrade.

Concurrent forward scans take turns to cross a long deleted range. Reverse scans do not, so several on a new replica may each cross it.

### Cold costs

`cargo test --workspace --test index ranges -- --nocapture`, on virtual time, after 100,000 writes. Each cell has dependent round
trips, requests and bytes.

| Scan | Forward | Reverse |
|---|---|---|
| 20 keys | 2, 8, 160 kB | 2, 9, 181 kB |
| The same in the past | 2, 4, 104 kB | 2, 5, 125 kB |
| 20 keys with 1,000 versions each | 22, 72, 1.63 MB | 22, 72, 1.65 MB |
| The same in the past | 30, 55, 1.59 MB | 22, 52, 1.47 MB |
| All keys | 18, 56, 8.1 MB | 21, 55, 9.1 MB |
| The same in the past | 18, 50, 7.8 MB | 25, 53, 9.1 MB |

Crossing 20,000 deletes at a work limit of 2,000 takes 10 pages in either direction, and afterwards 1 page in both.

## Batch get

| Past the size limit | Verdict |
|---|---|
| Return the first items and a continuation | Absent keys are omitted, so a client that ignores the continuation takes present keys for absent ones |
| Stream the response | Needs a new call in every interface, and does not fit the pipeline |
| Fail with `too_large` | Chosen. The limit is a transaction's 4 MiB. Python's `get_many` halves such a batch, at the same snapshot |

A value's length is known from its entry, so it is counted before it is fetched. A batch for 60 MB of values was refused after
4.7 MB of bucket reads. Counting after the fetch would allow 64 MiB more in flight.

A batch is a set of ordinary gets, so it uses and fills the row cache. Cached keys run in interleaved groups of 8. After the
first miss, 64 run concurrently: 50 cold keys took 53 requests in 3 round trips. Starting all 1,000 at once could exceed the 200 ms
that the cache lets a tenant queue, and the batch would throttle itself.

## Timings

`logkv-interface-bench --max-keys 30000` against `logkv up --threads 4 --memory-size 1GB --bucket-profile instant`, a release build on a shared
32-core machine. These are ranges of three runs of only 0.15 s or 0.7 s. That was a mistake: the runs start right after the load, and
they are too noisy to show a difference of less than about 30%.

| One caller, p50 in ms | Rust client | Unary gRPC | HTTP | Python | Command line |
|---|---|---|---|---|---|
| Scan, 20 rows of 100 B | 0.16-0.19 | 0.23-0.25 | 0.16-0.17 | 0.80-1.1 | 31-41 |
| The same in reverse | 0.16-0.19 | 0.22-0.27 | 0.19-0.20 | 0.71-0.77 | 37-39 |
| Scan, 30,000 rows of 1 KiB | 49-56 | 60-89 | 85-110 | 139-166 | 215-253 |
| The same in reverse | 48-83 | 56-72 | 79-118 | 131-203 | 205-270 |
| Batch get, 20 of 100 B | 0.21-0.32 | 0.19-0.24 | 0.16-0.20 | 0.77-0.84 | 13-41 |
| Batch get, 1,000 of 1 KiB | 5.5-5.7 | 5.7-6.8 | 2.9-4.0 | 5.7-9.0 | 31-48 |
| Batch get, 3 of 1 MiB | 2.1-2.6 | 3.5-5.4 | 4.7-5.9 | 7.8-16 | 41-57 |

| Rust client, 64 callers (11 for whole scans), 100 B, thousands of rows a second | Before | After |
|---|---|---|
| Get | 145-181 | 148-188 |
| Scan of 20 rows | 1,008-1,073 | 717-1,360, median 1,017 |
| Whole scan | 1,965-2,155 | 1,610-2,731, median 1,875 |
| Reverse scan of 20 rows | | 693-1,302, median 894 |
| Whole reverse scan | | 1,549-2,564, median 1,734 |
| Batch get of 20 | | 697-1,095 |
| Batch get of 1,000 | | 1,035-1,528 |

The two binaries ran alternately, but differ in other changes too.

A command took 13-41 ms because of [huge pages](interface-costs.md#the-command-line). A batch of 1,000 keys was slower through gRPC than
through HTTP, which ran later, with more of the rows cached; a second measurement had gRPC ahead.
