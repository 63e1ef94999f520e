# The staged path of a get that misses the row cache

## Problem

With the state on disk, a request of the peak mix cost the nodes about 52 µs, against a target of 28. The futures of gets without a row had 28% of a profile, or about 35 µs for each such get.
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
| Responses | While another request thread is busy, a batch's responses wait up to 2 ms for its disk reads, and share one message | Always waiting, which delays cached reads on an idle node and saves nothing that it lacks |
| Registered buffers, `DEFER_TASKRUN` | Not built: 1 to 4 µs for a read above, for locked memory and a second way to sleep | |
