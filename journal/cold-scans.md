# Scans and replays that wait for the bucket

## Problem

Simulator seeds 2325 and 8579 could not read a tenant within 2 s after a restart. With 4 KiB of disk cache, a merge fetched the next footer
and block of each run in turn, again for each key. On the `reference` bucket, a cold scan through a library ran at 9 MB/s, one round trip or more per page.

## Moving cursors concurrently

A cursor's move was not safe to cancel, so it could not be tried and then joined with others. A move within a block is now synchronous, and one
past it is a function of the target alone, which can be repeated. The cursors at a key that leave their blocks are collected and loaded together.
With 3 runs and one entry per file, 20 rows take 41 round trips instead of 122. Both seeds then passed, but any change moves a seed's
schedule, so that count is the regression test.

The same function opens all cursors of a scan, and runs their binary searches in lockstep so that their cache misses overlap. I expected
a quarter of a cached scan's CPU, since opening was 35-40% of its profile. But a block's own search now prefetches its probes, which leaves little:

| `measure_index peak --multiple 1 --duration-s 55`, three pairs side by side on a busy machine | Scan, µs | Latest get, unchanged |
|---|---|---|
| One search after another | 25.8, 22.1, 26.4 | 1.69, 1.49, 1.79 |
| In lockstep | 25.5, 21.0, 20.0 | 1.66, 1.48, 1.39 |

Relative to the gets, that is 0-4%.

## Reading ahead

| Option | Verdict |
|---|---|
| Prefetch the bytes after a page's last value into the object cache | Not built. It suits only images, and a cache that evicts whole objects would discard what is ahead |
| Ranges that the client reads concurrently, as `export` does | Not built. Every library would need it, and HTTP callers would get nothing |
| **Compute the next pages on the node, and keep them in memory** | Chosen. A page at a txid never changes, and its end is known before its values are read |

Only a page with a cursor starts it, so the main job's scans of one page are unaffected.

| MB/s on virtual time: 63 ms per GET, 16 MiB of cache (`cargo test -p logkv-index --test index cold_scans -- --nocapture`) | 1 KiB values, 1 MiB pages | 1 KiB, 100 rows | 50 B, 25 MB in all |
|---|---|---|---|
| No read-ahead | 12.2 | Not measured | Not measured |
| Pages ahead | 85.5 | 87.2 | 3.5 |
| And each run's blocks ahead | 115 | 105 | 14.5 |

On real processes, a Python loop over HTTP scanned 100,000 values of 1 KiB on the `reference` bucket, with 16 MB each of disk cache and memory, on a shared machine.
The versions ran one after the other, and a run ended after 4 s.

| MB/s | Pages of 1 MiB | Pages of 100 rows |
|---|---|---|
| Before | 8.9, 8.1, 8.8 | 2.8, 5.6 |
| After | 54, 61, 68 | 51, 51 |

Two mistakes:

- Pages of 100 rows first read 3.2 times their bytes, at 81 MB/s. The cache shared only fetches of exactly the same chunks, so a page across two chunks
  fetched both again. Such a miss now fetches each chunk by itself: 1.14 times. Pages of 1 MiB still read 1.4 times their bytes.
- The first version took a scan's pages out of the table while it waited. A node polls each read once and drops it if it is not ready, which would have discarded them.

## A replay's search

A scenario then failed in the same way: a watch never reached the head, because each attempt at a page walked a delta's key files one after another
until its timeout. A search of one delta now ends after 1 s. A key's page ends there, and a prefix's reads the tenant's sources, which are fetched
concurrently. In the test, the page of a key took 25.7 s before.
