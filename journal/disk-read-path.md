# The path of a read that misses memory

Status: built. Overload now degrades. The target of 30 µs for a request is **missed**, and most changes have no measurement of their own,
because the machine was shared with compilers and other benchmarks, at a load average of 30 to 500.

## Problem

A get that missed memory ran twice, the second time in a task of its own. It took node-wide locks five times, and crossed to one I/O thread and back, at a fixed depth of 128. Near the disk's
capacity a request cost the nodes 60 µs. Beyond it, one refused value failed a whole scan, and retries raised the p99 to 10 s.

## Design

| Part | Decision | Alternative, and why it lost |
|---|---|---|
| Resuming | The first pass keeps a read's future, which continues in its batch's task while it has disk reads pending | Returning the missing extents repeats the lookup once for each dependent read |
| Other waits | A read that needs the bucket or a lock leaves the batch, and is repeated in a task | The permits of those tasks bound their memory |
| Submitting | Reads collect in a thread-local batch until the poll ends: one lock and one system call for up to 16 | |
| Completing | One ring for each request thread and device, whose descriptor Tokio polls with the sockets. Reads that started together are answered together | `DEFER_TASKRUN` would save a wakeup, but only the ring's own thread may then take completions, and Tokio cannot wake a given thread. Threads that own their connections can use it, by replacing `ring.rs` |
| Buffers | Pooled for each ring; the needed bytes are copied out | A slice would keep the pages alive |
| Without io_uring | A pool of up to 256 threads behind the same scheduler | Docker allows Linux AIO, but its submission can block, and other platforms need the threads anyway. Not built |
| Depth, [since replaced by a constant](disk-depth.md) | 16 to 256, toward twice the idle latency plus 0.7 ms, from the lower quartile of the latencies | The mean also measures how late a busy thread notices completions |
| Background | Pieces of 128 KiB on the device's threads. On a congested device they get a seventh of the cost, which grows to a half while their backlog lasts. Replays come last | A fixed share failed; see below |
| Fairness | Order by the logarithm of a tenant's recent cost. A request is refused only before its first read | Round robin: at twice the capacity a fair share is about 10 reads/s (computed), so one round takes 100 ms, and a scan needs several |
| Retries | After 1.2 s of refusals they carry `overloaded`, and no client retries | 0.5 s was shorter than the time in which a slow node loses its reads to a peer |
| Devices | Each object is on one device, and each device has its own scheduler and catalog | With stripes, one stalled device would stall every object |

`TenantQueue` serves the disks and both queues of bucket misses. `FairSemaphore` and the two queues of writes remain: the first divides what is held and not what is served, and the
others must keep a tenant's writes in order.

## Measurements

One run each, optimized without LTO, with no wrong answer. The builds precede the last changes of the constants.

**The mix** on 3 million keys with 154 MiB a node, at multiple 0.25, from 15 to 40 s. The disk was beyond its capacity in both, and the first run's generator waited for a core 42% of the time.

| Build | Successful gets | Scans | Get p99 of the least active half | Nodes' µs for a request |
|---|---|---|---|---|
| 33c3f36 | 85.6% | 71.6% | 4.9 s | 47 |
| Rings and the scheduler; clients still retry everything | 98.1% | 93.9% | 38 ms | 51 |

So no gain in CPU time was shown. Of the second run's 8.3 cores, submitting reads took 0.69 (9 µs each), sending 0.57, waking and parking request threads 0.85, and their user code 4.6, in a flat
profile. Answering reads together, the higher latency target, presized responses and the single block lookup follow from that profile, and are unmeasured.

**Overload.** A preloaded library refused io_uring, and delayed the I/O of three nodes as one device of 8,000 reads/s and 1 ms would. The workload was a shortened `disk_overload.toml`
with 500,000 keys at multiple 0.02, which offers 360 scans/s before the overload and 900 during it.

| Build | Scans/s during the overload | Its get and scan p99 | Successful gets from 3 s after it | Successful gets of the least active half |
|---|---|---|---|---|
| 33c3f36 | 137 | 1.6 s and 13 s | 97.8% | 84% |
| New | 386 | Both within 500 ms | At least 99.9% | 97.5% |

The workload requires 405 scans/s. Scans succeeded less often than the gets that miss, probably because the heavy tenants' gets miss less. Write p99 was 389 ms and get p99 afterwards 76 ms,
while the generator waited for a core 46% of the time.

**The queue alone**, on virtual time, with 27,000 tenants of Zipf 0.9 at twice the capacity. Gets and scans both succeed 49.5 to 49.9% of the time.

| Half-life of the usage; delay for each level | The light half's success | Its p99 in the queue |
|---|---|---|
| 1 s; 50 ms, as in the run above | 99.77% | 66 ms |
| 8 s; 50 ms | 100% | 17 ms |
| **4 s; 100 ms** | 100% | Below 1 ms |

**Roofline.** The disk makes about 100,000 reads/s beside its writes on a quiet host. The best run here had 78,000 reads/s of 7.7 KiB beside 167 MiB/s of writes.

## Failures and wrong guesses

- **A fixed fifth for the background collapsed.** The write rate sets the background's total, so it cannot be shed. Flushes were not stored in time, 1% of the reads went to the bucket, and 18% of the writes failed.
- With strict priority between levels, a tenant's new reads overtook its old ones after each halving of the usages, until those were refused.
- FUSE performs a direct read inside `io_uring_enter`, so its stall blocked every request thread. Rings are now used only on ext4, XFS and F2FS.
- Reads aligned to 512 bytes were no faster than whole pages (89 to 117 against 77 to 101 µs with fio), so pages stayed.

## Open

- A read holds its part of the depth until its thread runs. With a load average of 400, one node read 139 MiB/s against 227 before, for the same rate of successful gets. A full-size run had a stretch
  of only 38,000 reads/s. Neither was separated from the host's noise, and the depth has no metric.
- Threads and rings served the same 28,000 gets/s in that run, which says nothing about a quiet machine.
- Every read that misses the row cache now has a boxed future and a task-local scope. The peak in memory was not measured.
- A node that starts beside a saturated device takes that latency for the idle one, until it sees a lower one.
