# The nodes' CPU time by purpose

## Problem

A request of the peak mix costs the nodes about 14 µs in memory, against a floor of 2.7 and a target of 8. By function the profile is flat ([cpu-per-request.md](cpu-per-request.md)), so the samples are divided by
their call stacks. **The target is not met.** The changes below gained a tenth in memory, and 3.5% on disk.

## Totals

Three alternating runs on a quiet virtual machine with 32 AMD EPYC cores, with every answer checked, no violation and no failed request. *Before* is eabb3479. µs for a request:

| Workload | Before | After |
|---|---|---|
| `peak.toml` at multiple 0.75 with 2.5 million keys, on 24 cores for 90 s. *After* includes the row replacement that was removed again | 16.44, 16.05, 15.95 | 14.46, 14.52, 14.51 |
| The same for 50 s, without LTO and without that replacement, beside the next row's runs. No size gets a minute old in that time | 17.72, 17.13, 17.49 | 15.37, 15.70, 15.18 |
| `state_on_disk.toml` at multiple 0.125 with 1 million keys and 52 MiB for each node, on 8 cores for 50 s, with the same builds | 53.5, 54.0, 54.4 | 52.2, 51.5, 52.1 |

In the first row, the gets' p99 was 5.8, 2.8 and 2.6 ms before, and 2.3, 2.5 and 2.4 after. The replay is a closed loop, so making it cheaper raises its rate and does not lower the total: 429 to 542 MB/s before, and 539 to 573 after.
On disk, the gets' p99 was 13.2 to 14.3 ms before, and 7.6 to 8.3 after.

## Purposes

```sh
RUSTFLAGS="--cfg tokio_unstable -C force-frame-pointers=yes -C symbol-mangling-version=v0" cargo build --release
perf record -g -e cpu-clock -F 499 -p NODE_PIDS -o after.perf -- sleep 40
python3 tools/profile_purposes.py after.perf
```

Percent of the nodes' samples in the last 40 s of one run each, without LTO, on 12 cores of a host with a load average of 65 to 115. That load raises the totals, so compare shares. A share that did not change
in µs rises by a tenth. *Memory* is multiple 0.375 with 1.25 million keys, and *disk* is `state_on_disk.toml` at multiple 0.125 with 1 million keys and 52 MiB for each node. Before is release 0.5.

| Purpose | Memory, before | After changes 1 to 6 | After 1 to 9 | Disk, before | After 1 to 9 |
|---|---|---|---|---|---|
| Size measurement | 5.8 | 0.1 | 0.1 | 0.2 | 0.5 |
| Usage counters and CPU clocks | 2.5 | 1.4 | 1.4 | 1.6 | 0.9 |
| Prefaulting and purging | 1.1 | 0.2 | 3.9 | 1.0 | 0.5 |
| Replay: reading and encoding | 4.3 | 4.0 | 3.5 | 0.4 | 0.3 |
| Scans | 9.7 | 10.1 | 10.2 | 7.1 | 7.3 |
| Gets from the tail and the layers | 8.3 | 8.7 | 6.1 | 18.8 | 18.0 |
| Cached gets, and the batches of reads | 6.4 | 6.9 | 6.0 | 3.2 | 2.8 |
| Decoding and sorting requests | 3.6 | 4.0 | 2.8 | 2.0 | 1.7 |
| Write ingress and send-once | 3.5 | 3.8 | 3.8 | 2.2 | 2.2 |
| Watches | 3.1 | 3.6 | 3.5 | 1.6 | 1.8 |
| Replacing rows at a commit | | | 2.4 | | 0.7 |
| Applying the feed | 6.8 | 5.7 | 5.6 | 2.7 | 2.3 |
| Trimming the tail | 1.7 | 1.8 | 1.3 | 0.7 | 0.7 |
| Flushes | 1.5 | 1.7 | 1.6 | 0.8 | 0.7 |
| Merges, images, state runs | 1.8 | 2.0 | 2.0 | 2.3 | 2.5 |
| Bucket transfers, storing in the cache | 3.8 | 3.8 | 4.1 | 5.7 | 5.8 |
| Barriers and renewals | 4.5 | 4.7 | 4.4 | 4.1 | 4.1 |
| Sockets between nodes and sequencer | 3.0 | 3.2 | 3.0 | 2.4 | 2.4 |
| Client sockets and HTTP/2, with the replay's bytes | 11.8 | 14.5 | 14.3 | 10.7 | 11.1 |
| Request threads: sleeping, waking, disk ring | 5.8 | 7.3 | 7.1 | 16.9 | 18.0 |
| Other on request threads | 4.3 | 4.4 | 4.7 | 5.6 | 5.7 |
| Other on stream and background threads | 6.9 | 8.3 | 8.3 | 10.1 | 10.0 |
| **µs for a request, in the whole run** | **20.7** | **17.6** | **18.1** | **61.0** | **53.9** |
| Replay, MB/s | 365 | 519 | 535 | 46 | 33 |

The run on disk before the changes failed up to 1.5% of one operation's requests, and the others none. Prefaulting follows the heap's growth, and was 5.2% in an earlier and shorter run of release 0.5. Its rise was not traced.

## Changes

Each gain is the change of its own stacks in those profiles, in percent of the nodes' samples in memory. No change was timed alone: most are below the difference between two runs on that host.

| | Change | Before | After |
|---|---|---|---|
| 1 | A backlog's [sizes](size-measurement.md) come from compactions | 5.8 | 0.1 |
| 2 | No `memcmp` with an empty prefix, in replays, scans and tokens | 1.8 in the replay | 0 |
| 3 | The sampling of [CPU clocks](tenant-costs.md) follows the clock reads in a sample | 0.7 | 0.1 |
| 4 | Usage counters hold their names, and are prefetched | 1.4 | 0.8 |
| 5 | The tail's tables are prefetched. This includes the partitions that change 1 leaves unindexed | 7.8 | 5.8 |
| 6 | Messages and lists of known size are allocated once | 2.6 in all reallocations | 2.8: no gain that a profile shows |
| 7 | A pipeline's request message is copied once | 2.2 | 1.0 |
| 8 | One check of the view's lease for a batch of cached gets. Each check reads three clocks | 0.6 | 0.1 |
| 9 | The feed replaces ended rows at each commit. **Removed again** | 10.5 in misses and trims | 9.8 with the replacement |

- **Change 2.** `memcmp` of length 0 on an empty `String`'s dangling pointer takes 104 ns with AVX-512, and 2.5 ns on a valid one.
- **Change 5** needed a table of our own, since `hashbrown` exposes no address to prefetch. Its load is at most 5/8 and not 7/8, so a key in the tail takes about 60 bytes more (estimated). The B-trees remain unprefetched.
- **Change 9** is the commit "Replace a cached row when its key's write commits". I expected 2%, since a batch should cost a fifth of a miss. It cost nearly as much: a partition has only about five such keys in
  a commit, so little overlaps, and allocating and copying the row remain. It also put that work into the feed's task.

## An HTTP get

**The target of 25 µs is not met, and nothing was changed for it.** With 3,000 connections, each with a tenant and a token, at 17,000 to 27,000 requests/s on a busy host, a get cost 41 to 50 µs, and `/livez` 26 to 29.

| Part of a get | Percent |
|---|---|
| The kernel: sending 28, receiving 5, `epoll` 5 | 38 |
| The read itself: its barrier, its row and two checks of the token | 13 |
| Barriers on the control thread | 5 |
| Authentication and the call's memory | 6 |
| hyper, the connection's wrappers, headers and wakers. None has over 2.3 | 38 |

So the kernel alone takes about 18 µs on loopback, where sending includes the receiver's TCP. The target needs everything else in 7 µs, which means a connection loop without hyper ([unary-calls.md](unary-calls.md)).

## What stands in the way of 8 µs

Scans, misses and the tail are about a quarter, and the [row index](row-index.md) has since halved the scans. Sockets, sleeping, barriers and the unattributed work of the threads are over 40%, or 6 µs, at these multiples.
Part of that is fixed, so it falls as the multiple rises, and part is the replay, which sends 535 MB/s against 337 for all gets and scans.

## On disk, after the staged miss path

The same workload on disk, without LTO and at a load average of 120, from one profile of 14 s each. [miss-path.md](miss-path.md) has the changes. Both runs cost about 50 µs for a request, and the second built more state runs.

| Purpose | 3b5b586c | b542386d |
|---|---|---|
| Gets from the tail and the layers | 22.6 | 21.1 |
| Request threads: sleeping, waking, disk ring | 14.9 | 13.2 |
| Client sockets and HTTP/2 | 10.9 | 8.3 |
| Scans | 8.5 | 9.6 |
| Cached gets, and decoding and sorting requests | 5.3 | 5.3 |
| Write ingress, watches, applying the feed and trimming the tail | 6.9 | 7.3 |
| Flushes, merges, images and state runs | 4.0 | 5.9 |
| Bucket transfers, storing in the cache | 4.1 | 5.3 |
| Barriers, renewals, and the sockets between nodes and sequencer | 5.8 | 5.7 |
| Sizes, usage, prefaulting and the replay | 3.2 | 3.0 |
| Other on request threads | 5.5 | 4.7 |
| Other on stream and background threads | 8.2 | 10.4 |

## Twice the peak in memory, and the unattributed time

**Multiple 2 is missed, and a request still costs 12.6 µs.** d9484884 ran `peak.toml` at multiple 2 for 40 s on a quiet 32-core virtual machine, without LTO and with frame pointers, under 0.5 cores of steal time.
It had no violation, but only 95.5% of the gets and 96.8% of the writes succeeded.

| | Get | Write |
|---|---|---|
| Limit, estimated | 1 ms, with the generator's tick | 166 ms; p99 201 ms |
| Half; 90%; 99% | 112; 255; 1,401 ms | 346; 532; 1,483 ms |

| Threads | Cores | Waiting for a core |
|---|---|---|
| The nodes' requests | 11.2 | 4.1 |
| Their streams and flushes | 4.6 | 5.8 |
| Their transfers; background; control | 0.7; 0.6; 0.6 | 1.1; 1.4; 0.5 |
| The sequencers; the stand-in | 1.8; 1.7 | 2.5; 2.3 |
| The generator, whose lag had a p99 of 205 ms | 7.7 | Not measured |

So the run takes 29 of the 32 cores, and the last requests wait for one. At multiple 1.5 it takes 23, with a median get of 1.5 ms. The limits therefore need about a fifth less work in all processes (estimated).

The next table has percent of the nodes' samples, from one profile each. *Disk* is the workload of [batch-size.md](batch-size.md#measurements), which has a full-size node's batches, under 1.6 cores of steal time.

| Purpose | Memory, multiple 2 | Disk |
|---|---|---|
| Gets from the tail and the layers | 18.3 | 11.8 |
| Scans | 12.0 | 7.4 |
| Cached gets, and decoding and sorting requests | 13.4 | 6.1 |
| Client sockets and HTTP/2 | 10.0 | 25.8 |
| Request threads: sleeping, waking, disk ring | 0.7 | 12.8 |
| Write ingress and send-once; watches | 5.1; 3.6 | 2.7; 1.1 |
| Applying the feed; trimming the tail | 7.1; 3.6 | 2.0; 0.6 |
| Flushes; merges, images and state runs | 1.9; 3.3 | 0.6; 3.4 |
| Bucket transfers, storing in the cache | 5.5 | 3.0 |
| Barriers, and the sockets between nodes and sequencer | 3.5 | 4.5 |
| Usage, prefaulting and the replay | 1.0 | 2.7 |
| Other on request threads; on the other threads | 5.2; 5.8 | 6.8; 8.6 |
| **µs for a request** | **12.6** | **62.4** |

With small batches, sockets and sleeping are the largest purposes. The same load with 16 clients on 6 saturated cores cost 40 µs, so about a third of that cost is for batches and idle cores.

An earlier profile on disk, of a45ff0dd on a busy machine, divides the *other* lines, which had 19% there:

| Part | Percent |
|---|---|
| The disk threads: direct writes 1.2, background reads 0.7, and their wakeups and copies | 3.2 |
| The stream threads' sleeping and waking; their sockets' reads | 1.5; 0.4 |
| The feed's messages, and assembling slices | 1.3 |
| Background threads outside the compactions | 1.5 |
| Blocking calls: evicting rows, and waiting for the disk's writes | 0.8 |
| On request threads, mostly the tasks of HTTP/2 streams, socket reads and sending barriers | 7.9 |

### Structural changes that the profiles did not support

| Change | Evidence |
|---|---|
| One buffer for a written byte | Not built. `memmove` has 6 to 7%, but no caller has over 0.51%, and most of the largest are reads. Checksums have 1.2% |
| Replicas build the delta | Not built. Transfers have 3 to 6%, of which deltas are a part, and a flush costs its builder 0.6 to 1.9%. At full size, deltas are about a fifth of the downloaded bytes (computed) |
| Less prefaulting | It had 8.6% while the heaps grew, and 0.1% in the last 20 s at multiple 2 |
| The stream pool's tasks on the request threads | At multiple 1.5, 13.4 µs against 13.6, with a get p99 of 50 ms and a write p99 of 283. On disk, 62.3 against 57.3 and 60.3, under 0.9 cores of steal time. At multiple 2, with six request cores for each node, 99.5% succeeded against 97.1%, but the median write took 502 ms. So no scheduler with shares was built, and background polls are still not bounded |
| The tail prefetches across partitions and slices (f77aaa7f) | Removed again. A slice has one to four records for a partition, so I expected 2%. Applying and trimming took 2.83 times the watches' samples without it, and 2.81 and 2.97 with it. All three runs were overloaded or had steal time |

**The write p99 at multiple 1.5 probably follows the shared cores.** Their threads need about all 8 (estimated), while the request cores are a third idle. The median second's write p99 was 266 ms under 0.8 cores of steal time, and 255 with the feed on the request cores.
Giving the sequencers and the stand-in nice -12 left it at 264 ms, and starved the feed, so that the median second's get p99 was 58 ms. Which stage of a write waits was not traced, and neither was the gets' p99.

**An HTTP get is unchanged.** With 3,000 connections and 200,000 requests a second on the default cores, one cost all servers 60 µs, and `/livez` 53, in one run of 4 s each without LTO.
