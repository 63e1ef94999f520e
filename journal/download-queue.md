# One download queue

## Problem

Release 0.3 downloaded whole files of up to 30 MiB, eight for each shard, with 32 to 512 MiB in flight. On a link of 5 MB/s that is a
queue of 6 to 100 s. No file served a read before its last byte, a miss fetched bytes that the file's download fetched again, and the
bucket probe timed out behind the queue, which moved the node's shards. When six nodes restarted with empty disks, 691,090 reads failed.

## Options

| Question | Option | Verdict |
|---|---|---|
| What is hot | The indexer stores read rates for each file | Rejected on paper. It sees only its own clients. Tenants are as busy as they are large, so all files are equally hot, and only blocks differ |
| | **The misses themselves** | They are a sample of exactly this replica's reads, so its part of the shard and its hot blocks come first without a rule |
| What a miss fetches | Its own bytes, into the block cache, as before | They are downloaded twice |
| | Its own pages, into the file's copy | Rejected on paper. Each leaves a gap, and after a million misses the request limit bounds the rest of the load |
| | **An aligned piece of the link's rate over the request rate** | Misses and gaps then both fill the link, so misses are the download instead of delaying it |
| Bytes in flight | The uploads' `TransferWindow` | Its minimum is 32 MiB, and it reacts after a second |
| | **A limit that gains each completed download and decays exponentially** | It equals the bytes of one time constant, about 0.35 s, on any link. It replaces two windows, a semaphore, a limit for each shard and the schedule of loads |
| Hot rows | Keys in the bucket | Erasure would need another rule |
| | **Keys from the serving peers** | Nothing is stored. After a restart of every node there is no peer, and the link is the limit anyway |
| Files in memory | Copy all to the disk at once | At the peak that is hundreds of MB/s of files that last seconds |
| | **Copy the skipped ones later** | When the writes have slowed, after a minute, or before an exit |

Uploads keep their own window, because they need preemption and have no pieces.

## What failed

| Attempt | What happened | Change |
|---|---|---|
| A constant time constant | A bucket that takes longer than it closes the window | It includes the latency |
| The latency of downloads that start on an almost idle link | With 1 s of latency the window settled at 1 MB, and was never idle enough to learn | A body that arrives four times faster than the window's rate shows an idle link. So a slow bucket gets at least a quarter of the link: 48% in that test |
| Hedging as before | 19% of the bytes were repeated at 2 Mbit/s, and 3.2% at 4 MiB/s beside reads | No hedge for a download that gets its share of the link, or for 2 s while the window is full: 0% and 0.4% |
| A flush as one request | It got a fifth of a slow link | It goes first in the queue if it exceeds the window |
| A piece counts until it is stored, and a miss is answered after that | With a busy disk, warm replicas missed 357 to 2,017 times a second, with a p99 of 10 s. The cause is from the code | The window ends with the download, a separate bound covers the disk, and a miss does not wait for it |
| Waiting for a core looks like a full link | Three nodes that got 5 cores in all loaded 50 MB/s each | The time constant includes the wake delay. Not measured again |
| Any uncached input drops the substitutes | One late flush exposed a whole base | The side that lacks fewer bytes serves |

## Results

On virtual time (`tests/storage/downloads.rs`), links of 0.25, 5 and 60 MiB/s are used to 99%, 98% and 96%, and no byte is repeated.

`benchmarks/zones` ran `restart-cold` once at a quarter of its size, with 3 replicas, a load time of 60 s and a development build of the first version, without a violation.
The links were used to 92% until half was loaded, and the downloads were 1.10 times the replicas' bytes. No write failed. 46,103 gets failed, the last of them
25 s after the kill, when about two fifths were loaded.

A second run, with a load time of 180 s, missed every limit: 3,396 failed writes, 57% of the links, 65% of the gets, and 1.33 times the bytes. The load average reached 400,
101,963 requests failed before the kill, and the sequencers changed 11 times. It had no violation. A run of `restart-nodes` beside it did not finish.

## The cold restart at the peak

`faults/cold_restart_peak.toml` ran twice at multiple 0.5, with half of the keys and watches up to 20 s behind, beside compilers with a load average of 70 to 110.

In the first run each node loaded about 0.7 GB/s, and every shard was warm 8 s after the kill. Requests failed until 12 s, and 99% of the watches had caught up after 13 s.
The nodes counted as overloaded from 5 s on, and that refused the writes too. Each read had a task, and thousands waited for each footer.

| Change | Why |
|---|---|
| Beyond a few, the reads of a loading replica wait as batches, and then run as a backlog | They took over half of the nodes' processor time |
| No request is refused for overload meanwhile | That delay ends by itself |
| A backlog waits while new reads queue for 5 ms | It added half of the load whatever the capacity, also after an outage of the sequencers |
| The ninth small catch-up in a file of history downloads all of it | 256 pages at a time, with three requests in sequence each, allow about 1,000 watches a second (computed) |
| A cold indexer starts no image or state run | The output would replace what is being loaded |

The second run, and the only run of `sequencer_outage.toml`, failed writes before their faults, for lack of cores. So none of these changes is measured.
