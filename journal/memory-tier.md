# Where cached layers live, and what fresh memory costs

## The problem

The first profile of a compute node under the peak mix had the kernel's page clearing on top, with 14% of all samples. Every layer was
written to the cache directory, read back with `pread`, and deleted within a minute.

| On the test machine, a virtual machine | Rate |
|---|---|
| Writing a file on tmpfs | 1.2-1.3 GB/s, and 0.27 s per GB to delete it |
| Writing memory that was touched before | 13 GB/s |
| First touch of memory that the host has reclaimed, huge pages | 0.23-0.39 GB/s: a thread stops for about 8 ms per page |
| The same with 4 KiB pages | 0.39-0.57 GB/s |

The guest returns free pages to its host within seconds. So memory that is freed and allocated again can cost 3 CPU seconds per GB, and
the allocator's default of purging after 1 s does exactly that. A real disk is worse: two replicas of the peak write about 500 MB/s of
layers (estimated from the write amplification), and a local disk may take 240 MB/s.

## Options

| Option | Result |
|---|---|
| Disk only (first version) | A copy and a page allocation per byte, and a system call per value |
| Memory only | Node memory would bound the data |
| **Memory first, disk on eviction or within 16 MB/s** | Chosen. At multiple 1 the nodes held 40 GiB in memory and 2 GiB on disk, against 41 GiB on disk at multiple 0.5 before |

A library's hybrid cache, such as `foyer`, was not built or measured, so no figure supports a cache of our own over it. The reasons are features: reads of
a range of a partly downloaded object, objects that are evicted last, and a memory tier without a copy.

An object enters memory as the buffer that was uploaded or downloaded, so it is never copied. The cost is that a busy node restarts with a
colder disk cache. Clients send each half of a shard's hash range to one replica, so that a replica reads only half of the files of a closed
window and the rest age out. This change's own gain in latency was not isolated: the machine was overloaded on both sides of it.

## Faults on worker threads

Keeping freed memory removes the churn, but not the growth while caches fill. Sampling worker threads at 3 kHz for 3 s, at multiple 1:

| | Stops longer than 1.5 ms in a page fault | Their total time |
|---|---|---|
| Without prefaulting | 142 | 1,269 ms |
| A thread that populates the allocator's next free chunks | 8 | 49 ms |

A wrong guess: turning huge pages off should replace long stops by short ones. Get p99 was 21 ms without them and 14 ms with them (one
15 s run each), probably because of TLB misses. They are off only until a process holds 256 MiB, since 500 small nodes took 71 GiB with them.

## The allocator

With 38 GiB cached at multiple 1, the nodes' resident memory was 81 GiB when mimalloc never purged, and two of three runs stopped for lack of memory.

| Allocator | Resident | Notes |
|---|---|---|
| mimalloc, purging after 60 s | 53-58 GiB | A file of 24 MiB occupied a chunk of 32 MiB |
| The same, with files of 30 MiB and fewer images | 50-51 GiB | |
| **jemalloc with one arena, decaying over 60 s** | 42-45 GiB | Any free extent serves any size. Building it needs `make` |

The generator now prefaults too, since a fault on one of its threads counts as the cluster's latency.

## Memory that no process reports

Two runs at multiple 1.75 stopped after about 8.5 minutes at the benchmark's reserve. In the second, the available memory fell from 23 to 11 GiB in 300 s, while tmpfs stayed at 41 GiB and the generator at
3 GiB, and the nodes never exceeded 48 GiB. The cause is huge pages that the allocator has partly returned. The kernel frees their unused part only under memory pressure, and counts
it neither as resident nor as available. In 60 s at multiple 1.25, `nr_anon_partially_mapped` rose from 6,530 to 9,479, and the anonymous pages that no process or tmpfs file holds from 3.1 to 5.4 GiB.

So the kernel should reclaim that memory, which was not tested. It also costs speed, since those ranges lose their huge mappings. Never returning pages did not work
([core-placement.md](core-placement.md)).

| Option, one run each at multiple 1.5 to 2 | Partly mapped huge pages | Result |
|---|---|---|
| Returning only whole huge pages | 0 | Nearly no purging, and 95% of the heap in huge pages. But nothing counts the parts that stay: the nodes took 57 GiB, and 62 under overload, which is above their hard limit |
| `muzzy_decay_ms:1000`, so that `MADV_FREE` splits the page first | 3-11 | The nodes took 48 GiB, and purging 0.3-0.4 cores. The purge at the hard limit bypasses it |
| The same, with a decay of 10 minutes or more | 13-27 | Purging took 1.4 cores. The purging thread returns whatever exceeds the limit of the last epoch, a 200th of the decay, so a longer decay purges more |
| **A purge hook that calls `MADV_FREE` first** | 0 | Purging takes 0.3 cores, and a third of the heap still loses its huge pages |
| The same, with a decay of 10 s | | 2.8 cores more in the nodes, and a get p99 of 64 ms instead of 4.2 |

## The cause: free extents never merged

The options above treated a symptom. At multiple 2, purging still took 0.85 cores and prefaulting 0.7, and each purge interrupts every thread of its process.

With the decay off, the quiet seconds' get p99 fell from 12-35 ms to 5-9 ms. But the nodes then grew to their hard limit of 58 GiB with 37 GiB cached, and each purge there
stopped gets for seconds. The first guess was the backlog of an overload. They grew as much at multiple 1.2, which ruled that out.

The cause was `lg_extent_max_active_fit:64`. jemalloc documents 64 as "no limit", and its search handles that value. Its merging of large dirty extents shifts a size by it, and on x86 a shift
by 64 is a shift by 0. So an extent could merge only up to its own size, and only purging ever merged any. That also explains why never returning pages had failed before.

| One run each at multiple 2 | Nodes' memory | Heap in huge pages | Get p99 |
|---|---|---|---|
| 64, decay of 60 s | 50 GiB | 68% | 124 ms |
| 64, no decay | 58 GiB, and out of memory | | 1,376 ms |
| 32, no decay, on another machine | 50 GiB | | 37 ms |
| **32; a purge after 20 s in which the dirty pages exceed half of the allocated ones**, on a third | 51 GiB | 93% | 40 ms |

A node then holds about 2 GiB of dirty pages beside 10 GiB of large blocks. One arena for all sizes held as much. Large blocks have their own so that each kind has a prefaulting thread.
That thread walked the same 256 MiB ten times a second, which took 0.5 cores where they were not huge pages. It now touches each page once.

## A disk cache on tmpfs

As-of gets keep the closed windows of the last 20 s in use, so eviction from memory wrote them to the disk cache, where they stayed until they expired. On tmpfs that frees nothing.

| Multiple 2 | Disk cache | Result |
|---|---|---|
| `--memory-size 11GiB` instead of 13 | 19.7 GiB | Out of memory after 50 s |
| The default | 15.3 GiB | Out of memory after 53 s |
| **Idle history is discarded from tmpfs** | 4.1 GiB | 15 GiB available after 130 s |
