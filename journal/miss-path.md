# The staged path of a get that misses the row cache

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
