# Catching up without the sequencer

## Problem

In release 0.5, a replica that lagged by over a second got whole slices from the sequencer. With three replicas behind, the sequencer's link had to carry four times the log, so they stayed behind.
On 12 machines, a restart with empty disks took 210 s, of which the downloads needed 50. Three further loops discarded progress:

- A catch-up chased the end of the log, and had to come within 1 s of it. If it did not, it started again. If the watermark had passed it meanwhile, it was reset.
- A manifest's name queued behind the backlog, and the manifest was deleted before the name arrived. The loader then retried that name.
- Peers kept sending their writes to such a replica, which used none of them.

The tail has up to 1,400 segments at the peak. With 500 nodes each may make 8 bucket requests a second, and the bucket allows 5,500 in all.

## Options

| Source of a backlog | Bucket reads for that tail | |
|---|---|---|
| The sequencer, as before | None | Its link is the limit |
| Each replica reads its slices | 768 replicas × 1,400, about a million | Rejected on paper |
| Each node reads whole segments | 500 × 1,400 | Rejected on paper |
| Another replica of the shard | None | Rejected on paper. No replica has the tail after a restart, so it would be a second mechanism |
| 8 nodes each read one hash range of every segment | 11,200 | Rejected on paper. Each needs 143 requests a second only to keep pace, and a hot shard loads one of them |
| **Up to 16 nodes each read whole segments, chosen by a hash of the position** | 1,400 | Built |

The chosen one has two costs. Every lagging node connects to all 16 servers. And one new replica makes the cluster read its tail's whole segments, 64 times its own slices; that is spread over the servers, and less than the replica's layers.

## Design

**Join first, and fill the gap afterwards.** The catch-up connection now sends only references, about 35 bytes for each slice, so it ends within a round trip. The replica then follows the feed, builds the new slices from shared writes,
and queues them. Its backlog is a fixed list, and there is no end of the log to chase. Manifests arrive on time for the same reason. If another replica indexes, even a replica that can fetch nothing recovers: after 4 s it skips to a
manifest above its backlog.

**A server is only a cache.** A reference has the slice's size and the sum of its checksums, and a node fetches only what a commit mark covers. So a server needs no epoch, lease or view, and an upload beyond a seal is never asked for.
Equal references name equal bytes in any epoch, which lets a replica keep its uncommitted slices across a takeover.

**Lateness is relative.** A second attempt starts after 300 ms plus four times the mean latency, the first one continues, and a server is avoided only if it fails or the later attempt wins. With a fixed timeout, 500 nodes that queue at 16
busy servers would all time out, and turn to the bucket (on paper).

**A lag moves reads, and never shards.** The first plan was to make a lagging replica cold. But only the sequencer can tell a lone lag from one that all replicas share, and a cold replica changes the placement. So `is_warm` ends only with a reset, which
before left the replica warm once it had its files, without its rows or its backlog. The sequencer routes by the reported lags.

## What failed

| First version | What showed it | Now |
|---|---|---|
| Only lateness limited the feed's bytes | Seed 3 of the simulator's `--capacity`: all nodes pause, the load quadruples, and the sequencer is killed. The peers' connections had closed, so the queued writes were unshared. The feed's buffers held seconds of them, and every get failed for 5 s | A connection whose ping is 250 ms late carries only references. In that recovery the sequencer sent 1.11 times the log instead of 1.65, gets stopped failing after 5 s instead of 12, and writes after 20 s instead of 25 |
| Repairs of missing shared writes needed the resend budget | An independent model test with 20% loss between the nodes and slow GETs: a get p99 of 2.6 s, against 7 ms in release 0.5, although the sequencer's link was idle | Repairs at the end of the log need no budget, and a node stops asking once a reply takes 200 ms |
| A failed server was left out of the choice | After an outage of the bucket all had failed, so each node read every segment itself: 663 reads of 304 segments on two nodes | A failed server comes last, so all keep their segments if all have failed |

## Results

One machine with 12 nodes in network namespaces, 64 shards, 3 replicas, 12,000 writes and gets a second, and 1.1 GB of state. The nodes have 300 Mbit/s, and the sequencer 200, which is 1.8 times the log. Recovery means that each shard has a warm replica
and at most 1% of the requests fail. Each figure is one run, beside compilers.

| Trigger | Release 0.5 | This change alone | With the routing and the first replicas by lag | With the write rates and the late ping too |
|---|---|---|---|---|
| The sequencer pauses for 4 s | 107-136 s | 9 s | | **16 s and 14 s** |
| All nodes restart with empty disks | 91 to over 147 s | None in 69 s | 10 s | 14 s |
| A zone pauses for 7 s | None in 69 s; 321,000 failures | | No failure | |
| A zone is cut off for 20 s | | | No failure | |
| Two nodes have a tenth of their link for 20 s | | | No failure; a write p99 of up to 7 s | |

- The limits are 10 s for the pause and 31 s for the restart, so **the pause misses its limit** in the last column. Its two runs also have the repairs without a budget. That column's ping resumed the bytes after twice their delay, and not yet after 3 s.
- After the pause, the feed sent 21 to 34 MB, at most an eighth of the log, and no get failed. The link alone needs about 9 s: 4 s of writes at 17 MB/s must pass through the spare 8 MB/s.
  In each run, every node's control connection timed out about three times instead of once. The likely cause is that the test's link sends uploads first, so their burst starves the feed and the views.
  The replicas then lag, and the write rates refuse writes until 14 s: in the last run the link carried only 14 to 16 of its 25 MB/s. That was read from counters, and the changes of the last column were not measured separately.
  [write-rates.md](write-rates.md#a-pause-of-the-sequencer-under-load) has the trace and later runs.
- In the restart that did not recover, the feed sent 10 MB for 539 MB of log, and no manifest was missing. But all three replicas of each shard downloaded at once, beside their reads' misses, and the bucket missed the lease probes once, so that the epoch ended. The run was not repeated,
  so the shares of that order and of the overloaded machine are unknown.
- In the sequencer's tests, 40 nodes that each load every shard download each segment once, and the client's hedges add up to a quarter. A paused, killed, slow or unreachable server delays them by less than 3 s.

## Left

- At full size, on slow machines and with the first version, the restart missed its targets: half of the shards were warm after 49 s, and the last after 87. The feed stayed below the log's rate. Gets of cold shards waited for their whole timeout, which no lag explains.
- 500 nodes were not run.
- That seed 3 still misses its bound of 15.7 s. For its last 15 s the link carries only the log: the sequencer commits writes whose clients have timed out.
- Format 5 still needs the sequencer's cache of the tails, its read-ahead, and the restart of a subscription. Only the prefetch of the tails after a restart was deleted. The feed's burst budget also paces format 6; the late ping may make it unnecessary, which needs a run on 500 nodes.
