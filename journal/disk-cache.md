# The disk cache, and the queues in front of each tier

## The problem

The first cache had a sparse file for each object, read through the page cache, and fetched 256 KiB for each miss.

- A node held at most 8,192 files, about 150 GB, and aborted under `ulimit -n 1024`.
- Each read that waited took a thread: 12,000 gets/s took 500 threads.
- Misses had one unbounded queue. One tenant's raised the others' get p99 from 3 ms to 1.5 s, and uncached history made 17% of the latest scans fail.
- An object was downloaded before its space was known to exist, so an idle node with a full disk downloaded 16 MB/s.

## foyer or extents

foyer 0.22 caches entries, so an object becomes one entry for each block. The alternative uses the fact that layers are immutable, arrive whole and
carry their own checksums: an object is a few extents of one file, and a read takes any pages of them. Commit 4f78d79 has both behind one benchmark,
`benchmarks/disk-cache`, and 54bac48 removes it. Only the disk tier was built on foyer; it never ran in a node.

128 readers take random values of 1 KiB from 2 GiB, with direct I/O on a virtio disk. Three alternating runs, with other load on the machine. `fio` made
74,000, 123,000 and 107,000 reads/s between them.

| Tier | Reads/s, thousands | CPU per read, µs | KiB per read | Threads | Idle cores | Memory per TB |
|---|---|---|---|---|---|---|
| foyer, io_uring, entries of 4 KiB | 81, 81, 93 | 26-30 | 5.0 | 13 | 1 | 20 GB |
| foyer, io_uring, entries of 64 KiB | 33, 32, 22 | 66-88 | 64.6 | 7 | 1 | 1.1 GB |
| foyer, portable engine, 4 KiB | 16, 16, 19 | 199-262 | 5.0 | 243-517 | 0 | 20 GB |
| Extents, submitting every waiting read at once | 56, 69, 83 | 16-19 | 5.0 | 9 | 0 | 0.3-0.4 GB |
| **Extents, submitting 16 at a time** (later, `fio` at 116,000) | 79, 78, 85 | 16-19 | 5.0 | 9 | 0 | 0.2-0.5 GB |

foyer with small entries is the fastest, probably because its thread polls without sleeping. It lost on memory: a node with 4 TB would need 80 GB for foyer's index, and larger entries
break the limit of 8 KiB for each read. It also starts its own tasks and threads, so the simulator could not have run it. The extents' memory is within the noise of the
allocator's counter; counting their fields gives about 500 bytes for an object, or 0.03 GB per TB of 18 MB files. The gain of the smaller submissions is within the noise too.

## The other decisions

None of these was measured by itself.

| Decision | Reason |
|---|---|
| Key files leave memory last, and small nodes give layers half their memory | A get otherwise reads the disk twice |
| The first, interleaved attempt at a read starts no I/O | Its future is dropped, so a disk read would be made twice |
| The catalog is an unsynced snapshot | Every read is verified, so a journal would only save a few misses |
| Space is allocated, with `fallocate`, before a download | A full disk then costs no request |
| Max-min quotas between shards | In order of arrival, one large shard could take the whole cache |
| tmpfs is read on the calling thread | It has no device to wait for |
| The Rust client ignores these refusals in its own throttle | It cannot tell a tenant's hits from its misses, and would refuse both |

## Results

One run each, with `workloads/disk/`. No answer was wrong.

| Run | Result |
|---|---|
| `uniform_gets`, 90,000/s offered for 9 s | 86,000 gets/s, 74% of `fio`, with 1.00 reads of 5.6 KiB each. The other 4% were refused, and the p99 was 416 ms |
| `uncached_tenant` | The small tenants' get p99 is 2.2 ms, and the writes' 207 ms. The large tenant gets 70% of 12,000/s, from 7,500 GETs/s of which 0.4% are throttled. Its p99 of 1,065 ms **misses** 1 s |
| `uncached_history`, beside compilers | Every latest read and write succeeds, and 97% of the as-of gets, at a p99 of 922 ms and up to 10,900 GETs/s. Refusals end once the rate has grown. Get p99 is 9.7 ms, which **misses** 5 ms |
| The same with ages up to 95 s, while the generator waited for a core 44% of the time | 55% of the as-of gets succeed, and the rate stays at 1,200-4,000 GETs/s. Nodes also refuse writes as overloaded |
| `state_on_disk` at 0.25, for 35 s from cold memory | **Fails.** Writes and watches are within their limits, but 32% of the gets and 61% of the scans are refused. The disk made 36,000-68,000 reads/s beside 230 MB/s of writes |
| Disk bytes written per log byte and replica, loading included | 1.6 in `state_on_disk`, and 0.9 in `uncached_history` |
| A full disk, idle for 30 s | 0 MiB downloaded |

On virtual time, the adaptive rate uses 80-83% of a bucket's limit over a minute, and 0.3-0.4% of its requests are throttled.

## Failures and wrong guesses

- With 16 KiB misses, a cold scan fell from over 80 to 41 MB/s. Its read-ahead tested only the first byte of a key block, which the previous miss had usually fetched, and
  then overran the fixed eighth of a small cache. Testing the whole range, and lending blocks the space that objects leave, gave 118 MB/s.
- io_uring does not fix the number of threads by itself. Under `state_on_disk`, three nodes went from 280 to 650 threads, presumably the kernel's workers for reads that found the
  device's queue full. They are now limited to 16, which was not measured again.
- A tenant's queue accepted any burst in its first 10 ms, so that a scan is not refused because of its own requests. Some reads of that run then timed out after 10 s, which is how long such a burst
  takes among thousands of waiting tenants. It now applies only while few tenants wait.

## Second round

One run each, built without link-time optimization, on the code of 7a9c670 before its last rebase. No answer was wrong. A p99 includes the client's retries of refused reads.

`state_on_disk` on three machines, each with its own disk, showed why gets were refused. A disk that makes 120,000 reads/s made 1,600 to 13,000, with at most 5 in flight, while its node refused 20,000 to 47,000
a second. A permit was granted to a task that still had to be scheduled, and was released only when that task ran again. So on busy threads the 128 permits measured the run queue. The thread that frees a permit
now submits the next read, and the I/O thread releases it. The earlier conclusion, that the disk was the limit, was premature.

| Run | Result |
|---|---|
| `state_on_disk` at 0.25 on one disk, 60 s from cold rows. One replica, for lack of space | **Fails.** 96.6% of the gets and 93% of the scans succeed, against 68% and 39% with two replicas before. None fails after 38 s. The disk makes about 84,000 reads/s beside its writes, and get p99 is 9 ms in the best seconds and 7.1 s in all. Write p99 428 ms |
| The same for 10 minutes with two replicas, on three machines with 8 cores and a disk each | **Fails.** 92.3% of the gets, 68% of the scans and 99.76% of the writes succeed; p99 5.9 s for gets and 1.7 s for writes. The disks make 109,000 reads/s and the nodes use 15 cores. The echo's p99 was 459 ms over two hops, and the generator lost 0.5 cores to steal |
| `small_cache` at 0.1, 45 s | **Fails**, but does not collapse. Every write and watch succeeds, at a p99 of 324 and 328 ms. 96.5% of the gets succeed, at 7.1 s, from 31,000 GETs/s. None fails after 34 s, and the p99 is then 200 ms from 42 s |
| One tenant's 15,000 uncached gets/s, on a node with 100 MiB | The others' get p99 rises from 2.7 to 3.7 ms (the median of the seconds), and their writes stay at 210 ms. The tenant gets 80%, at a p99 of 1.6 s |

| Disk bytes written per log byte and replica | |
|---|---|
| `state_on_disk`, 10 minutes | 2.4 |
| `small_cache` | About 10, from one node's last 20 s |
| 2 billion small keys: loading; the mix | 3.0; 6.1 |

At 0.8 disk reads for each read, multiple 0.25 asks one disk for 120,000 a second, which is above `fio`'s figure. Meeting that target needs fewer reads, such as a layout
in which an image's values follow their keys. That was not built.

## Open

- `state_on_disk` asks for more reads than this disk makes. A refused scan wastes the reads that it has made, so admission for a whole read should help.
- The rate grows only while the token bucket is empty. If a miss takes over 150 ms on average, the limit on misses in flight binds first, which would explain the starved run.
