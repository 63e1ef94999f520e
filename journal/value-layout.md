# Where values are stored

## Problem

A scan needs values in key order and a replay needs them in txid order. Storing both doubles a 300 TB index, and the log is kept
too. The limits were 2.5 stored bytes and 8 written bytes per byte of log, the log included, and 1 s for a cold page.

## Options

All three are settings of one implementation, so each was measured with the real flushes, merges and reads.

| Layout | Deltas | Images | `measure_index` options |
|---|---|---|---|
| Txid order | Transactions | None, until retention needs one | `layout --without-images` |
| **Mixed** | Transactions; values up to 64 B are in the entries too | Values in key order | `layout` |
| Both orders | Transactions; every value is in its entry too | Values in the entries | `--inline-value-bytes 1048576 layout` |

One shard with 156 skewed tenants, 100,000 keys and 1.1 million writes (`--write-count 1000000`), 1,269 MB of log. Each read is on a new
node and includes opening the shard. Every GET takes 63 ms plus 90 MB/s, on virtual time. Gets and scans are means of 40 at random
txids. Replays read one page at a time, without the server's read-ahead. One run each.

| 1 KiB values | Txid order | Mixed | Both orders |
|---|---|---|---|
| Index bytes written per log byte | 2.13 | 2.33 | 5.53 |
| Index bytes stored per log byte | 1.00 | 1.33 | 2.43 |
| Cold get | 255 ms, 5.9 GETs | 321 ms, 8.4 GETs | 257 ms, 6.3 GETs |
| Cold scan of 100 rows | 270 ms, 49 GETs, 13 MB | 331 ms, 23 GETs, 6.1 MB | 327 ms, 8 GETs, 2.2 MB |
| Cold scan of 1,000 rows | 317 ms, 112 GETs, 34 MB | 343 ms, 33 GETs, 10 MB | 532 ms, 11 GETs, 3.6 MB |
| Replay of a 127 MB tenant | 150 GETs, 135 MB | 264 GETs, 137 MB | 326 GETs, 137 MB |
| Replay of a 1.9 MB tenant | 84 GETs, 2.2 MB | 205 GETs, 2.5 MB | 266 GETs, 2.7 MB |

Both orders saves a dependent request per get and two thirds of a scan's requests, but stores 3.43 times the log, which is over the
limit. Txid order looks best here only because the history is short: it has no closed window to open. Its scans already take two to
three times the requests of the mixed layout, and its open window, which a replica keeps on disk, is the whole history since the last
snapshot. Mixed is the default.

The same workload with values of 0 to 200 bytes (`--mean-value-bytes 100`) chose the inline limit:

| Inline limit | 0 | **64** | 256 |
|---|---|---|---|
| Written, stored | 2.53, 1.02 | 2.66, 1.05 | 3.81, 1.33 |
| Cold get | 322 ms | 287 ms | 249 ms |
| Cold scan of 100 rows | 25 GETs | 25 GETs | 7 GETs |

Inlining helps a scan only if nearly all its values are inline. With 256, this workload has no image yet and already stores 2.33 times
the log, so images would take it over the limit. With 64, counters and flags take one request less, for 3% more bytes.

## Wrong guesses

- Cold scan latency was expected to separate the layouts. It does not, because a page fetches all its values at once. Requests do.
- A small tenant's replay first took 5.4 s, not because of the layout but because a page ended with each delta. Pages now span a
  window's deltas (0.96 s), and a key's history searches them in parallel (5.6 s to 1.4 s).
- A tenant with 100-byte values and 0.2% of a shard reads 2.5 times its keys and values. Transaction headers and one directory per source
  file make up the rest. Moving the directories into the key files was considered and not built: their footers are larger.

## Read-ahead of a replay

On a real cluster, a 340 MB replay from the bucket ran at 46-51 MiB/s, and at 996 MiB/s without bucket latency. The server divides the txid
range into parts and reads them at once, but a part that turned out too large was finished one page at a time. Sizing parts by the bytes
of earlier ones changed nothing (51 MiB/s): the tenant's writes came in bursts, so one part still covered a whole burst. Dividing an
oversized remainder again gave 92 MiB/s in two runs, which still misses 200 MB/s.

Two runs of the old code in between gave 1.1 GiB/s with few GETs per replay, probably because no image had closed the window yet, so it was
cached. The workload does not control that, and the cause was not confirmed.

With the caches too small to hold the tenant (`--cache-size 32MiB`), every replay is cold, and the result became repeatable. The guess was
that 32 parts were too few. A trace of each page showed otherwise: about one estimated part in five exceeded its page, and its remainder was
requested only when the part reached the front, so each cost one serial round trip of 100-200 ms.

| 640 MB tenant | Rate | Bucket bytes per tenant byte |
|---|---|---|
| Estimated parts; an oversized remainder discards the later reads | 78, 97, 103 MB/s | 1.7, 2.2, 2.0 |
| Exact page ends where a page's own directories show them, else estimates; nothing discarded | 96 and 129 MB/s, with the restart | Not measured |
| **Planners compute every page end ahead of the reads** | 436, 435, 426 MB/s | 1.2, 1.2, 1.2 |

The first and last rows are medians of alternating runs on a quiet machine; their bytes include compactions and unfinished replays. The
second option ran at about 500 MB/s for its first 45 pages, which were exact, and that suggested the third. A plan is only a list of txids,
so it cannot become invalid when a merge replaces the files. Windows are planned three at a time, because a small tenant has only one page in
each. A key with very many versions is planned one page per lookup; its replay rate was not measured.

## Small values

With 24-byte keys and 16-byte values, a change is 52 bytes of log, 52 of a source file and about 45 of an entry, so the store keeps 2.87 times
its log before any image, and 3.59 times at 200 million keys. Of an entry, 24 bytes are incompressible. Entropy coding and variable-length
fields would leave about 31 (estimated), which is still 2.6 times the log. Only dropping one of the three copies gets below 2.5, and then
a replay would have to sort entries by txid. It was not built.

## The first get on a new node

Its p50 is 283 ms after recent images and 365 ms with deltas only, against a target of 300 ms; on 6 busy cores it was about 460 ms. The
manifest, the footers, a block and the value are dependent GETs. Fetching a small key file whole would save the block's GET, but the prefetch
often delivers it by then anyway (about 35 ms, estimated). Doubling each GET would save about 110 ms (computed), but also double the requests of
a mass restart, which has a budget. Neither was built.
