# Bulk commands: resuming, flow control and export speed

All timings are from a shared 32-core machine with a load average of 35 to 100, against `logkv up` on the `reference`
profile, with release builds unless noted. The input is 1,000,000 random 18-byte keys with 100-byte values.

## Resuming an import

An import has up to 128 transactions in flight, and it can be killed at any instant. These options were compared by
reasoning; only the last was built.

| Option | Fault |
|---|---|
| Start again | Correct in the end, but it repeats the work and doubles the history |
| Save the last line whose predecessors have all committed | Repeats the transactions in flight. One of the killed run's may commit after a later version of its key from the new run. After "interrupt, `delete --prefix`, import again", or in a recreated store, it silently skips rows |
| Read each key, and write it if it differs | No state, but a repeated key goes back to its older value during the run, and the late commit remains possible |
| Record each request ID before sending it, and let the history say what committed | Chosen. A resumed run replays what was imported so far |

The history also shows the other writers' changes, so the new run knows when a committed batch no longer stands. A batch that
is not in the history is sent with its old request ID, which removes the late commit. The journal needs no `fsync`: a lost
record turns its transaction into another writer's, and that only causes a rewrite.

Check: an import of 1,000,000 rows with repeated keys was killed 5 times, after 0.3 to 2.1 s (debug build). The run that
completed it, and one more whole import, left 874,926 changes in the history, exactly twice the 437,463 of one import.

The old ID did not cover a run that stops trusting the journal. A [fence in the log](bulk-fences.md) now removes every late commit, and a resumed batch gets a new ID.

`restore` and `delete --prefix` need no journal, because the next diff or scan no longer lists what was committed.

## Concurrent writes during a restore

The first `restore` and `delete --prefix` wrote without conditions, and overwrote 17 of 30 concurrent writes without a word. Reading the history
afterwards would name those writes but not keep them. Now each key is conditional on its listed version, which halves a transaction to 500 keys.
When one is refused, the command reads its keys, drops those that changed, and sends the rest. Stopping at the first conflict would never finish
under a busy prefix. A key that already has the target value is no conflict, or a new run would report the late commits of a killed one.

Of 30 writes during a restore of 200,000 keys, all were kept; 16 preceded their transaction and were reported. Seconds for 200,000 keys, alternating on an idle
machine against a 0.1.0 cluster with `--threads 8`. The conditional command was a debug build, so the difference is an upper bound:

| Writes | `delete --prefix` | `restore` |
|---|---|---|
| Unconditional | 0.83, 0.98, 1.30 | 1.34, 1.31, 1.22 |
| Conditional | 1.72, 1.34, 1.39 | 1.23, 1.49, 1.33 |

A condition costs the node one read of the key and its value. I did not measure that with cold caches.

## Repeated keys

Concurrent requests have no order, so two versions of a key cost two commit latencies. In the test file with Zipf-distributed
keys, the most frequent key is about 5% of the rows: 50,000 commits of 0.2 s would be nearly 3 hours (an estimate). Keeping
each key's last value per 50,000 rows takes 4.4 to 4.8 s, against 2.1 to 3.1 s for distinct keys. That is the default, and
`--keep-versions` writes every version for those who import a history.

## Flow control

The first version had a fixed window of 128 transactions. Over a limit, all of them are refused and sent again. With
100,000 rows and `writes_per_s` 5,000 (debug build, alternating runs):

| Window | Time | Throttled requests |
|---|---|---|
| Fixed | 19.9, 19.8, 19.5 s | 987, 979, 988 |
| Starts at 16, halves per round of commits slower than 1 s | 20.2, 19.1, 19.2 s | 589, 525, 564 |

The gain is limited because the window grows during the limit's burst, and learns of throttling only when a batch commits.

Doubling from 4 MiB to 32 MiB took four round trips, so 50 MB arrived at 55 MB/s, and 32 MiB then limited the rate. Now a commit adds
its size times the headroom of its latency below 1 s: the window grows fivefold per round at 0.2 s, and more slowly than before above 0.5 s.
Seconds on `reference`, with `logkv up --threads 8` on an idle machine, three alternating runs:

| Window | 50,000 values of 1 KiB | 300,000 of 1 KiB | 1,000,000 of 100 B, after those |
|---|---|---|---|
| Doubles, to 32 MiB or 128 transactions | 0.95, 0.92, 0.97 | 2.58, 2.64, 2.60 | 3.28, 2.62, 2.51 |
| By headroom, to 64 MiB or 256 transactions | 0.74, 0.71, 0.74 | 1.61, 1.65, 1.59 | 5.81, 1.93, 4.68 |
| **By headroom, to 64 MiB or 128 transactions** | 0.73, 0.70, 0.72 | 1.66, 1.66, 1.66 | 3.95, 2.49, 2.48 |

The second row alternated with its own runs of the first, which took 2.3 to 2.8 s for the small values. Its slow runs are probably backpressure,
since a million records come near the tail's bound; I did not confirm that. The command's memory rose from 90 to 130 MB with 1 KiB values.
Under the limit of 5,000 writes/s, both the first and the last took 19 s, with 128 and 138 throttled requests (one run each).

## Export

Timing every command showed one outlier: a snapshot export took 2.3 to 3.3 s, while the same data as a history took 0.7 to
1.0 s, and its keys alone 0.7 to 0.9 s.

- Wrong guess: the profile showed one `preadv2` per value, so the node's memory cache should have fixed it. With that cache
  the export still took 2.1 to 4.9 s. The node spent 1.3 µs per row, much of it in the first touch of each scattered value,
  and on one thread, because each page needs the previous page's cursor.
- A scan of the keys runs ahead, and the values of several of its pages are read at once. Alternating runs:

| Load average | One scan | Concurrent ranges | Concurrent ranges, as unary calls |
|---|---|---|---|
| 43 | 2.58, 2.70, 2.45 s | 1.38, 1.07, 1.05 s | 1.00, 0.85, 0.97 s |
| 83 | 3.55, 3.00, 3.11 s | 2.39, 2.34, 1.94 s | |
| 103, a third of the node threads | 1.62, 1.70, 1.70 s | 1.50, 1.40, 1.50 s | |
| 83, empty caches | 5.94, 5.87, 2.32 s | 4.02, 6.44, 2.02 s | |

It costs the nodes 37% more CPU (1.67 s against 1.22 s), and it gains little when they have no idle core. `export` uses it,
on the pipeline; unary calls gain too little for a second client. `diff` and `restore` still read one page at a time.
[interface-costs.md](interface-costs.md) later sized the ranges by bytes.

## Input variants

A four-row file was imported in 43 machine-made spellings, and each result was exported again. None was misread: line endings, byte order marks
and blank lines gave the same keys, and changed values arrived byte for byte. Seven were refused with the line and the cause, before any write:
bare CR line ends, a Markdown fence, a JSON array, a trailing comma, a comment, a null value and an absent one.

Ignoring unknown fields later turned out to store Base64 text from Consul and etcd rows. Detecting the encoding cannot work: `test` is valid Base64, and a user may have
decoded the values with `jq` and kept the other fields. So those fields are refused by name, and `--format` decodes. Arrays are now read too.
103 spellings of a plain file, an export and real dumps of both programs then found an etcd response with sorted fields refused, `"flags": 0.0` and
`"count": "4"` refused, and an empty file accepted ([export-manifest.md](export-manifest.md)). All are fixed.

## Small commands

A `get` takes 10 to 20 ms from start to exit, and a `put` one commit. The worst case was a stopped local cluster: the command
retried in silence for its 15 s timeout. It now checks the lock of `logkv up` and fails at once.
