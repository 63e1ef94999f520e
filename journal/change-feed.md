# The feed of all tenants

## Problem

A warehouse had to poll 40,000 tenants, which took 38 s a round and fell behind at 2,000 writes a second. 40,000 watches would need about 50 cores of a client at the peak, and miss new tenants.
The target is the whole peak, 120,000 writes of 1 KiB a second, through 8 partitions with a lag of 1 s at p99. A consumer that is behind must gain at twice the peak, and the sequencer must send none of the bytes.

## Where the bytes come from

All but the last were rejected on paper.

| Source | Bucket reads | Why not |
|---|---|---|
| The sequencer's feed, as for a replica | None | Each consumer adds a copy of the log to the link that already limits the cluster |
| The replicas' tails and layers | None at the end of the log | Layers are sorted by tenant, so a range of txids of all tenants is a merge of 40,000 histories. Splits and moves would be the feed's problem too |
| Each partition reads the header and its own range | Two for each segment and partition: 2,200 a second at the peak | It grows with the consumers. It is cheaper in bytes for one partition that is alone in the past |
| **The segment servers** | One for each segment | Built. A partition is a hash range, so it is one range of a segment's bytes, like a shard's slice |

The servers' code became generic over the request, since a feed has no reference from the sequencer to check the bytes against. It checks each transaction's checksum, their sum,
and that each segment's `previous` is the link of the one before. It asks only for positions below an end that the sequencer has named, so an upload beyond a seal is never read.

Replicas, feeds at the end of the log and feeds that are behind have separate *lanes*. With one window and one cache, a catch-up would have queued 192 segments ahead of a replica's slice, and evicted the tail.
A live consumer gets the servers' unlimited priority, since it cannot read faster than the log. One that is behind keeps to the nodes' request rates. With 16 servers among 500 nodes those are 128 requests
a second, which is less than the log, so that lane has up to 128 servers.

## What a segment has that a consumer may not see

Segments exist from the store's floor on, so the feed reaches back exactly as far as a replay. But they know nothing of later deletions, or of a tenant's shorter retention.

- The read-ahead holds raw slices, and a batch is filtered only when the consumer asks for it. Encoding during the read-ahead would use more cores, but a stalled consumer would get a deleted tenant's data hours later.
- The end of the log comes from the control connection, where the settings precede it. The commit marks of the shards are earlier by up to 100 ms, but may overtake a deletion.
- For a transaction below its tenant's floor there were three choices. Delivering it breaks that retention. Omitting it silently leaves the consumer with a wrong state, since the key is still live.
  Refusing the partition lets one tenant with a retention of 1 s stop everybody. So it becomes a notice without content.

## Finding the start

The sequencer's time index maps a txid to a position, but a call for that needs format 6, and the index can be damaged while the log is intact. A search of the headers needs nothing else: a missing segment counts as expired,
so it needs no lower bound either. It reads 7 headers at once, which should take 11 rounds for 90 days of the peak (on paper), plus one for each epoch that it crosses. The TypeScript client ends a call with 8 MiB unread and resumes it,
so each node also remembers the last 16,384 segments that it has delivered.

A lost segment above the start also looks expired. If the search probes it, the feed reports that damage before it has delivered the intact part.

## Results

`benchmarks/changes/measure_feed.py` on 12 cores of a shared machine, which also ran the load and the consumers: 3 nodes, the `reference` bucket in memory, and 120,000 writes a second without reads. The lag is from the commit time,
so it includes the upload's 200 ms.

| Measurement, one run | Result | Downloads |
|---|---|---|
| Live, 8 processes of `logkv changes --json` | 118,600/s; a lag of 456 ms at p50, 586 ms at p99 and 625 ms at most | 2,786 in 20 s, one for each segment |
| The same 2.4 million transactions again, beside the writes | 478,000/s, a gain of three times the peak | 3,028 |
| Command line, 8 partitions; one | 400,000/s; 273,000/s | 5,986 |
| HTTP | 740,000/s; 354,000/s | 2,978 |
| TypeScript | 665,000/s; 147,000/s | 2,992 |
| Python | 295,000/s; 68,000/s | 5,391 |

A range of 10 transactions took 0.07 to 0.4 s with the start of its process, but read 76 to 96 segments, since the whole window was requested at once. The window now starts at 8 segments.

## Left

- A lone partition in the past downloads whole segments, so eight times its own bytes. Partitions that drift further apart than the caches do the same: the Python consumers read each segment twice.
- Nothing was measured on separate machines, or with more than 3 nodes.
- A start that is thousands of epochs back takes a round trip for each.
