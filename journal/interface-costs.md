# The cost of each operation through each interface

## Problem

The peak mix uses one interface and one shape of data. To find what else is slow, `logkv-interface-bench` sends the same requests
through five interfaces, for five value sizes, from 1 and from 256 callers. All figures are from a shared 32-core virtual machine
with a load average of 12 to 50, and `logkv up --threads 8`. Wall times vary by a factor of two there, so I ranked the gaps by CPU
time. Unless noted, a table has three alternating runs, with both clusters running side by side on the `instant` bucket.

| Rank | Gap | Cause |
|---|---|---|
| 1 | A diff of 4 keys took 150 ms, and 256 of them at once timed out | It merged all 300,000 keys of both snapshots |
| 2 | A cold export ran at 8 MB/s | It read one page at a time unless the values were small |
| 3 | Large values cost the node 2 to 2.5 times as much over HTTP as over gRPC | Copies and an escape pass in the JSON encoder |
| 4 | An HTTP get cost twice the empty handler | No single cause |
| 5 | Python's diff took 6 µs per row, and its scans left the node idle | Field access by reflection; no read-ahead |

## Diffs

A key can differ only if it was written between the two txids.

| Option | Result |
|---|---|
| Replay the range, and get each changed key twice | Not built. A long range needs a fallback, and every page would pay for the failed attempt |
| Always drive the diff from the changed keys | Not built. A dense diff would run three merges instead of two |
| Merge as before, and after two equal keys seek to the next changed one (chosen) | 143, 137, 137 ms became 0.37, 0.35, 0.20 ms |

Each block's highest txid was already in the key file's footer, so the search skips old blocks even in a delta that also holds the
initial load. Deltas are complete only within a window, so txids that are three or more windows apart still merge every key.

Seeking has a cost that the work limit does not count: on a cold node, each seek can be one bucket request, and 1,000 in a row would
pass the 10 s timeout. So a page also ends after 200 ms. Seeks only move forward, so they fetch no more than the merge did.

## Cold exports

A range was one page of 10,000 keys, and each range read at most 4 pages ahead. With 16 KiB values that is one range of 160 pages,
each a round trip. Now a range is about 750 KiB, by the size of the last rows that arrived, and 32 run at once. A complete `scan`
uses the same reader. MB/s on the `reference` bucket with a 16 MB cache, three runs each, not alternating:

| Ranges | 100 B | 1 KiB | 16 KiB | 1 MiB |
|---|---|---|---|---|
| 10,000 keys | 10, 22, 26 | 14, 16, 15 | 7, 8, 8 | 12, 10, 10 |
| By size, starting at 16 rows | 35, 38, 37 | 75, 78, 70 | 58, 63, 79 | 14, 11, 13 |
| Starting at 1 row | 17, 36, 37 | 34, 42, 47 | 8, 8, 8 | 17, 12, 24 |
| The same, at most doubling (chosen) | 10, 37, 44 | 43, 67, 70 | 77, 77, 88 | 106, 61, 80 |

With 16 rows, all 64 large values were in ranges before the first response. With 1 row, the first key happened to have a small
value, and the next range took the rest of the tenant. The first run of a row is often the slowest, since it follows the load.

A cold scan through a library or HTTP still ran at 9 MB/s, until the node itself read ahead ([cold-scans.md](cold-scans.md)).

## JSON

Serde copied a value into a string, encoded Base64 without vector instructions, and then examined each Base64 byte for escapes. Its
formatter cannot skip that pass. The rows are now written straight from the gRPC messages, and the serde types of rows are gone.
A string with an escape still goes through serde. A SIMD JSON library would speed that up too; I did not try one.

| CPU time, ms | Before | After |
|---|---|---|
| Node, HTTP scan of 4,000 binary values of 16 KiB | 265, 240, 203 | 84, 74, 73 |
| Node, HTTP scan of 50,000 text values of 1 KiB | 180, 167, 167 | 110, 93, 117 |
| Node, HTTP history of the same | 170, 154, 183 | 167, 116, 135 |
| `logkv export` of the binary values, which now also encodes on another thread | 168, 210, 200 | 83, 70, 45 |

The escapes of plain-text output got a path for printable ASCII and lost their formatter calls: `logkv scan` of the text values went
from 166, 216, 164 ms to 75, 96, 76 ms. Binary values only went from 617, 683, 551 ms to 475, 410, 367 ms for 16 MB.

## An HTTP get

The profile was flat. Three parts were not needed: axum's router with its path parameters (about 10% of the samples), two
cancellation tokens that were polled at each wakeup of the connection (3%), and the growth of the response's header map (2%).
A get now skips the router unless CORS is on. The three were changed together, and timed only together.

| Server CPU per request, µs | Before | After |
|---|---|---|
| `/livez` | 24.9, 21.7, 23.3 | 23.0, 26.0, 20.7 |
| Get | 59.0, 52.7, 36.1 | 41.4, 50.7, 31.4 |
| gRPC health check | 34.4, 35.3, 28.7 | 32.9, 33.5, 27.1 |
| gRPC get, unchanged apart from the tokens | 46.8, 44.7, 47.1 | 46.8, 54.0, 59.1 |

The gain of 4 to 30% is about as large as the noise, which the last row shows. `/livez` still passes the router, which favors the get
in their ratio. The profile of a put is flat too. It costs the servers one to three empty handlers more than a put on the pipeline.

On an idle machine, with no further change, three runs gave 1.6, 1.5 and 1.3 times the empty handler for an HTTP get. A second profile of a unary put had no
function of logkv above 1.2%. Two fifths of its samples were on the stream threads, which send and index the writes, and half of those in the kernel: 256 callers make only
17,000 to 31,000 writes/s, so each wakeup serves few. That cost is the same on the pipeline, and I left it.

## The command line

Half of the samples of `logkv get` were the kernel zeroing huge pages, and with fragmented memory one took 25 to 44 ms of CPU. Client
commands now turn huge pages off. I expected half of the time back. On a calm machine it was 13.3, 13.2, 11.0 ms against 11.7, 11.2,
11.4 ms, with the cost of starting the process, because small pages fault more often. These figures are with mimalloc.

With jemalloc the stall came back: a command took 13 to 41 ms. I suspected a regression, but in 60 alternating runs `logkv get` had a median of 8.3 ms on 7770cb8 and 10.1 ms on release 0.1.0.
Both touch three huge pages before `main`, which now and then takes 25 ms. With huge pages disabled by the parent, the slowest of 40 runs of `logkv --version` fell from 35 ms of CPU time to 7.4 ms. A constructor
now disables them before jemalloc starts, except in the servers and the load generator.

## Batch gets, reverse scans, adds and expiry

`logkv-interface-bench --max-keys 30000 --callers 1 --duration 700ms`, one run on a busy machine, before that constructor. The stall was the largest gap. A write includes a commit of 8 ms.

| p50 in ms | Rust client | Unary gRPC | HTTP | Python | Command line |
|---|---|---|---|---|---|
| Get, 100 B | 0.19 | 0.28 | 0.13 | 0.62 | 37 |
| Batch get, 20 of 100 B | 0.23 | 0.29 | 0.18 | 0.88 | 25 |
| Batch get, 1,000 of 1 KiB | 2.1 | 3.0 | 3.9 | 8.7 | 22 |
| Scan of 20 rows, forward and in reverse | 0.22, 0.19 | 0.36, 0.32 | 0.18, 0.20 | 1.0, 1.1 | 11, 12 |
| Scan of 30,000 rows of 1 KiB, both ways | 52, 64 | 78, 84 | 97, 103 | 223, 161 | 223, 193 |
| Put of 1 MiB, without and with a time to live | 7.5, 8.4 | 9.0, 8.2 | 7.1, 6.5 | 14, 14 | 47, 39 |
| Add to 1 key, and to 100 | 8.2, 8.3 | 8.1, 8.2 | 8.1, 8.0 | 8.0, 8.1 | 22, 33 |

## Python

| One blocking caller, ms | Before | After |
|---|---|---|
| Scan of 300,000 rows, with the next page read during decoding | 1,201, 1,009, 1,104 | 904, 635, 1,277 |
| Diff of 50,000 rows, with that and direct field access | 640, 516, 575 | 314, 240, 558 |

The third runs overlapped other load. The read-ahead starts at the second page, since many callers read only one. A single get has a
flat profile, mostly in gRPC and thread wakeups, and I left it. Closing a finished stream no longer crosses threads, and a put is
copied twice less; the first gained nothing that I could measure, and the second was not timed.

## A watch that stopped short

While I tested these changes, the test that compares every query with a replay hung in 4 of 43 runs, waiting for a watch's last progress
mark. Watches had just moved to threads of their own. A relay woke its subscribers before it stored the batch's txid, and a subscriber
read that txid before it took its mailbox's lock. A local watch gets another mark in 2 s, but an upstream watch never repeats a txid.
No transaction was lost. After the fix, 40 of 40 runs passed.
