# The staged path of a get that misses the row cache

This file has two rounds. The [second](#second-round) has the current figures.

## Problem

With the state on disk, a request of the peak mix cost the nodes about 52 µs, against a target of 28. The futures of gets without a row had 18 to 23% of the profiles, or about 30 µs for each such get.
No function had 2%. Each poll passed about ten futures, a get had about fifteen polls, and it locked and counted a reference to the footer of every run, on cache lines that all threads share.

## The floor

A C program read pages of 4 KiB through io_uring on the test machine, whose load average was 17. These are µs of CPU time for a read, from one sample of 0.7 s each:

| Reads in a submission | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| Woken from `epoll_wait`, as in logkv | 46 | 15.2 | 6.6 | 4.5 |
| With registered buffers and files | 46 | 14.6 | 6.1 | 4.0 |
| With those, `DEFER_TASKRUN`, and waiting in the ring | 36 | 11.4 | 5.2 | 3.6 |

So a submission costs about 40 µs, half for the device's doorbell and half for the sleep, and each read 4 µs. The device completes a submission together, so there was one wakeup for it in any case.
The lookup needs about 4 µs more: ten overlapped cache misses, a checksum, a decompression and a new row (estimated). At 5 reads in a submission and 0.4 reads for a request, **the floor of the miss path is about 6.5 µs for a request**.

## Design

| Part | Decision | Alternative |
|---|---|---|
| The lookup | `KeyLookup` is a state machine without I/O: filters, block index, block, value. `StagedGets` advances 8 at a time, and a waiting get is data and one disk read | |
| Everything else | A get whose footer or file is not cached, whose bytes are invalid, or whose txid is below the state runs is repeated as a future. Both use the same searches | Stages for the bucket too. A future costs nothing beside a request |
| Footers | Each open file has a slot that the cache clears when it evicts the footer. A use writes no shared memory, except once after each change of the cache | One merged table of a window's filters. It would pin footers outside the memory's budget, or be rebuilt at each eviction |
| A state run's block index | Its search overlaps its cache misses with those of other reads, as that of a delta did | |
| Responses | While another request thread is busy, a batch's responses wait up to 2 ms for its disk reads, and share one message | Always waiting, which delays cached reads on an idle node, which has CPU time to spare |
| Registered buffers, `DEFER_TASKRUN` | Not built: 1 to 4 µs for a read above, for locked memory and a second way to sleep | |
| Background transfers | 256 KiB instead of 128, and a write uses the object's own buffer where that is aligned | A ring for the background. It needs a thread that is never late, which the request threads are not |

## Measurements

**The target of 28 µs is missed by far: a request still costs about 50.** Multiple 0.35 on one disk was not reached either, since nothing here lowers the 0.43 disk reads for a request.
The machine had a load average of 110 to 170, and the builds had no LTO. No run had a violation.

Two clusters ran side by side on 6 cores each, and swapped their cores between runs: `state_on_disk.toml` at multiple 0.08 with 500,000 keys and 32 MiB for each node, for 26 s. The figures are the nodes' µs for a request.
A starved cluster has larger batches and looks cheaper, so runs whose get p50 exceeded 10 ms prove little. They have a *.

| Change | Without | With |
|---|---|---|
| Everything up to the responses, and the [constant depth](disk-depth.md), against 3b5b586c | 61.6, 61.7, 55.4 | 55.3, 60.2, 53.8 |
| The stages alone | 39.4*, 47.5*, 48.6* | 34.9*, 47.8*, 47.5* |
| One message for a batch alone | 58.0, 53.8, 40.1*, 42.9* | 56.7, 55.1, 38.9*, 45.7* |
| The program's code on huge pages. Not kept | 50.8, 49.8 | 51.1*, 50.8 |

One profile each, at multiple 0.125 with 1 million keys and 52 MiB on 8 cores, separates the changes better. These are µs for a request in the stacks of each purpose:

| | 3b5b586c | Constant depth, footer slots and block search | And stages | And one message |
|---|---|---|---|---|
| Gets without a row, and encoding the scans | 11.3 | 11.9 | 10.3 | 10.5 |
| The disk's queue and ring, in user space | 2.2 | 1.9 | 1.8 | 1.7 |
| Submitting reads, in the kernel | 4.5 | 4.6 | 4.4 | 4.6 |
| Client sockets and HTTP/2 | 5.3 | 4.7 | 4.7 | 4.1 |
| Applying the feed, which did not change | 2.0 | 2.0 | 2.0 | 2.1 |
| Background threads, whose work differs between runs | 2.4 | 3.4 | 3.6 | 3.5 |
| All | 49.7 | 52.8 | 49.4 | 49.7 |

So the stages gain about 1.5 µs, the shared message 0.6, and the queue 0.3. The footer slots and the block search show no gain. The shared message raised the get p50 by 0.05 and 0.16 ms in the two unstarved pairs.
Its effect on packets, which count twice behind tunnels, is not established: both counts were of starved runs. The two changes of the background transfers were not measured. Their threads had 3 to 5% of the samples.

On a quiet machine with LTO and a depth of 256, the same workload cost 46.4 µs in one profiled run, where 3b5b586c had 51.5 to 52.2 [on another such machine](cpu-by-purpose.md). The stages had 11% of its samples,
submissions 9%, client sockets 12%, and the kernel's switches and wakeups about 17%.

## Wrong guesses and failures

- **The futures were not the main cost.** I expected the stages to save 10 µs. A staged get still takes about 24 µs on the busy machine and 16 on the quiet one, in some forty places of 0.3 to 1 µs each.
  That suggests about sixty cache misses that do not overlap, at 340 ns each. No hardware counter was available to confirm it.
- So rejecting the merged table of filters was probably wrong. The filters of each run are six dependent loads away, and that stage has 3.4% of all samples.
- Eighteen runs on the quiet machine were spoiled, because two at a time saturated its disk.

## What stands in the way

| Part | µs for a request | Next step |
|---|---|---|
| Gets without a row | 10.5 | One flat array of filters for each window (1.2, estimated). Reads below the state runs are still futures (1.2) |
| Submissions and the sleeps for them | 6 | They are near the floor for batches of this size. Only larger batches or fewer reads lower them |
| Scans | 4.4 | They take two or three consecutive rounds of reads |
| Client sockets | 4.1 | |
| Stream, background, disk and transfer threads | 14 | No purpose has over 2.5. They follow the 3 bytes that a replica writes for a byte of log |

Without any cost for a miss, a request would still take about 30 µs at this load.

## Second round

The sections above describe the first. This one fixed the median get, and saved about 3% of the CPU time. **A request still costs 40 µs, and the disk reads did not fall.**

### Disk reads by cause

Temporary counters, in seconds 85 to 105 of one run of `state_on_disk.toml` with a tenth of its keys, tenants and memory, at multiple 0.05. The disk was not saturated.

| Cause | Reads for a request | For one such operation |
|---|---|---|
| A latest get's block of a state run | 0.223 | |
| Its value in a delta, or that delta's keys | 0.016 | |
| Its second read: a filter's false positive, or a value above 8 KiB | 0.004 | 0.32 for all three |
| A scan's first read of each state run | 0.047 | |
| Its further reads of those, large values, and values in deltas | 0.014 | 2.4 for both |
| Gets of the past, at or above the state runs | 0.016 | |
| Below them, by the difference | 0.018 | 0.8 for both |
| All | 0.337 | |

**So 0.23 is out of reach with this memory.** Gets make 72% of the reads, already take one read for a miss, and would need 0.18 with [perfect knowledge](row-admission.md#model) of their frequencies.
One read for each scan and the same misses for gets of the past would add 0.035, so even that ideal has little margin. None of these was built:

| Idea | Why not |
|---|---|
| One read for a block and its value | Only 0.004 reads are second ones |
| A scan reads all its runs in one round | It does. There are 2.0 state runs on average, and one read of each |
| A scan reads one run | That needs a base in place of each overlay, and [the disk pays as much](state-layout.md#changes) for the writes |
| Replicas cache different rows | They do, since clients divide a shard's tenants among them |
| Denser rows | Without the allocator's rounding and with 24 bytes less, the model saves 0.013 reads for a request. That needs an allocator of our own |
| Fewer footers and key files, which have 19% of the memory | Half of them would save about 0.012 (from the model). The deltas' keys save about 0.07 |

On a saturated disk, the state runs lag. Values in deltas then take 0.06 reads instead of 0.034, and key files take 12 to 20% of the memory instead of 7%. So an overload raises its own demand.

### Why the prefetches did not overlap

The first round guessed at sixty dependent cache misses. But the profile's hottest instructions were the *prefetches*. One that misses the TLB cannot retire before its page walk ends, which is slow under nested paging.
It then overlaps only with what fits in the reorder buffer, and a future's turn is longer than that. A C program loaded random lines of 1 GiB, with some instructions between two items. These are ns for an item, from one run on a busy machine:

| Batch; instructions for an item | No prefetch | A prefetch after each item | All prefetches after the batch | No miss |
|---|---|---|---|---|
| 4; 900 | 381 | 185 | 176 | 93 |
| 8; 100 | 171 | 56 | 58 | 11 |
| 8; 300 | 356 | 133 | 79 | 27 |
| 8; 900 | 439 | 436 | 242 | 93 |
| 16; 900 | 388 | 182 | 112 | 87 |

So the prefetches of interleaved futures are now collected, and issued at the end of each round. A get loads each level of all its runs' filters in one round.
A flat array of filters was not built: a window has 3.9 runs on average, so it would save an estimated 0.2 µs beyond that, and would need its own eviction.

### Each change's gain

On a quiet 32-core machine with LTO: `state_on_disk.toml` with 2 million keys and 102 MiB at multiple 0.35, for 42 s, alternating with a45ff0dd. One binary had a switch for each change. No run had a violation.
The CPU time is of seconds 17 to 37, and the rest of the last 20 s. The disk's capacity rose from run to run, in the order of the numbers.

| Build | Runs | Nodes' µs for a request | Get p50, ms | Successful gets |
|---|---|---|---|---|
| a45ff0dd | 1, 4, 7 | 41.7, 42.5, 40.1 | 3.23, 3.30, 2.99 | 94.8%, 97.3%, 99.2% |
| All changes but the depth | 2, 5, 8 | 40.0, 40.2, 40.4 | 1.50, 1.50, 1.54 | 97.2%, 96.3%, 98.5% |
| The same, but responses wait on a congested disk too | 3 | 39.9 | 3.23 | 96.0% |
| The same, without deferred prefetches and submissions | 6 | 41.9 | 1.58 | 98.4% |
| All changes, with a [depth](disk-depth.md#nodes-that-share-a-disk) of 32 instead of 64 | 9 | 37.1 | 1.57 | 99.98% |

A later build, which also has the client's larger batches, ran once with each depth on another such machine. With 32 it had 37.9 µs and 99.84% of the gets, and then with 64 it had 39.1 µs and 100%.
So run 9 probably shows the disk's drift, and the smaller depth has no established effect on the success. Both runs failed reads in their first 10 s, from empty rows. A run at the full size exceeded its timeout of 220 s, for an unknown reason.

**The waiting responses were the whole regression of the median.** They now wait only while the disk is not congested.

The smaller changes are below the noise of those runs, so profiles separate them. These are percent of the nodes' samples, with 500,000 keys at multiple 0.08 on 12 cores of a busy machine, without LTO, from one profile of 20 s each.
They come from DWARF stacks, so the purposes are coarser than [elsewhere](cpu-by-purpose.md).

| Purpose | a45ff0dd | With the other changes | And deferred prefetches and submissions |
|---|---|---|---|
| Staged gets | 10.8 | 10.7 | 9.8 |
| Gets that are futures | 3.7 | 2.5 | 2.3 |
| Scans | 8.7 | 8.1 | 7.8 |
| Submitting reads | 9.9 | 9.2 | 8.9 |
| Taking completions | 1.6 | 1.8 | 1.7 |
| Client sockets and HTTP/2 | 10.7 | 12.3 | 12.0 |
| Request threads' sleeping and waking | 6.4 | 9.5 | 10.3 |
| Everything else on request threads | 17.9 | 18.5 | 18.0 |
| Stream, background, disk, transfer and control threads | 30.4 | 27.4 | 29.1 |

The first column's run had a later median get and larger batches, so its shares are not exactly comparable.

| Change | Its own gain |
|---|---|
| Prefetches at the end of a round | 0.9 of the samples in gets, and 0.3 in scans |
| More levels of a lookup are prefetched | None shown by itself. The staged gets also took over the next row's work |
| Gets below the state runs are staged | 1.2. Those below the *base* have since become futures again, because the current state answers an unchanged key in one read instead of two. That loses an unmeasured part |
| A large value shares its block's bytes, and LZ4 does not clear its output | At most 0.6, in scans |
| A thread with further runnable tasks defers its submission for up to 0.2 ms | 4% fewer submissions there, which had 3 reads each. On starved cores, submitting had 11.0% of the samples against 11.6%. I had expected a quarter of it |

### A restart that keeps the disk

A node saves the keys of its hottest rows every minute and before an exit. After a restart it reads them, the hottest first, and its replicas are cold meanwhile, for at most 15 s from the start.

| Option | Verdict |
|---|---|
| Keys from the peers, for one shard at a time | Removed: it took minutes. A peer also lists the tenants of both replicas, and after a restart of all nodes there is none |
| Saving the rows | Not built. It writes the whole cache each minute, and each row must be validated against the log |
| Saving only hashes, and scanning the state | Not built. Its time follows the disk's size and not the memory's |
| **Saving the keys** | 4 MB for 40 MB of rows. Deleted keys are omitted, so the file delays no erasure by more than a minute |

With a million keys at multiple 0.1, one of three nodes was restarted once. No request failed. The disk reads for a request were 0.37 before, 0.61 in the 5 s that included the reload, 0.39 in the next 5 s, and 0.35 then.
The run without saved keys was spoiled by other load on the machine.

**On a busier shared disk, reads still fail.** On the quiet machine, with 2 million keys at multiple 0.25, the disk's queue refused 27,349 reads from 2 to 8 s after the restart, and none later. The reads for a request rose from 0.39 to 0.53.
The probable cause is that the reload, which is never refused, shares the one disk with two peers that lack those rows too. That was one run, without one to compare. A reload that yields to a congested disk was not tried.

### What stands in the way now

Lookups, scans and the disk's submissions together are 30% of the samples. At zero, a request would cost about 28 µs. No instruction stands out in them any more, except for the prefetches that are issued together.
The cost of a get falls with the size of its batch, which suggests cold code and not cold data. No hardware counter was available, and a profile-guided build, which would test that, was not tried.
