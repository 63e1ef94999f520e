# Request threads that run a request from socket to socket

Status: built. **It saved no CPU time, and multiple 2 is still missed.** Its only measured gain is a lower latency while threads wait for cores.

## Problem

Waking and parking threads took a quarter of the nodes' CPU time with the state on disk, and a host that stole half a core raised the get p99 at multiple 2 from 5 to 95 ms. On the test
machine, a virtual machine whose idle cores halt, a wakeup costs its two threads about 50 µs together: 1.1 cores for 21,000 context switches a second.

The hypothesis was that both follow from how Tokio's multi-threaded runtime works. No trace confirmed it:

- A worker that has two runnable tasks wakes another worker. A batch has five tasks or more.
- Only one idle worker waits for the sockets and the timers, and the others wait on a futex. While that one is woken but has no core, or runs the task that it has received, no sleeping worker
  learns of any event. **So one stalled thread delays every connection of its node**, however many threads are idle.
- A disk read's completion woke the thread that had submitted it, whose ring then woke the worker that polled the sockets.

## Options

| Option | Verdict |
|---|---|
| A single-threaded runtime for each thread, which owns its connections | Lost earlier ([thread-pools.md](thread-pools.md)). Eight pipelines do not divide among five threads, one pipeline could use only one thread, and a stalled thread stalls its idle connections too |
| The same, with connections that migrate by their load | Not built. It fixes only the first of those |
| Tokio's eager handoff of the I/O driver | Lost earlier. It polls during a stall, for one more wakeup |
| **All threads wait in one epoll instance, and each keeps the tasks that it wakes** | Built. The kernel wakes one thread for each event, and any thread that finishes first takes the event instead |

Neither Tokio nor Mio lets several threads wait in one instance, so the sockets' readiness and the timers are the project's own code. Tasks are those of `async-task`. They run inside Tokio's
`block_on`, which keeps its cooperative budget. No caller changed.

A ring belongs to one thread, and has no lock, task or registered descriptor. A completion interrupts its thread's `epoll_wait`, and a timeout of 1 ms covers one that arrives just before the call.

The sequencer, nodes that share their cores, and systems other than Linux keep Tokio's runtime, and read the disk on threads.

## Measurements

**Few requests on a shared machine.** `peak.toml --multiple 0.1 --keys 100000 --tenants 1000 --threads 4 --duration 12s -- --threads 20`. f9aa172e and a build with the new threads, which also has
half an hour of other commits, ran side by side three times, without LTO. In the last two rows the machine was busier, and one request thread of 15 lost its core for 50 ms in every 100.

| | Request threads' cores | Their context switches/s | Get p99, ms |
|---|---|---|---|
| Tokio | 2.3, 1.9, 1.3 | 22,000, 16,000, 11,000 | 2.4, 4.6, 15.5 |
| New | 2.1, 2.0, 1.5 | 18,000, 17,000, 14,000 | 2.3, 4.0, 11.2 |
| Tokio, with the stalls | 1.1, 1.2, 1.3 | 10,000, 8,000, 12,000 | 18.8, 21.2, 15.5 |
| New, with the stalls | 1.5, 1.4, 1.5 | 14,000, 12,000, 16,000 | 11.3, 14.4, 10.4 |

**State on disk**, 3 million keys with 154 MiB a node at multiple 0.2, one run each under a steal of 2.7 and 1.7 cores: 58 µs for a request before and 54 after. Waking and parking request threads
went from 1.1 to 0.7 cores, but both runs had 21,000 context switches a second, and unchanged code was also faster in the second.

**State in memory**, on a machine that ran nothing else, with 88 GB of its memory touched beforehand. One run each, and none passed. 46543f6b has all changes since release 0.3.
Its runs had a steal of 0.25 to 1.4 cores, and the virtual CPUs waited at least as much for the host during those of 70adfe1.

| Workload | Code | Successful gets | Get p50 / p99, ms | Write p99, ms | Nodes' µs for a request |
|---|---|---|---|---|---|
| `peak` at 1.5, 45 s | 70adfe1 | 100% | 1.6 / 59 | 342 | 13.6 |
| | 46543f6b | 100% | 1.5 / 59 | 342 | 13.8 |
| At 2, 45 s | 70adfe1 | 97.2% | 21 / 1,073 | 7,111 | 11.6 |
| | 46543f6b | 97.4% | 11 / 1,024 | 1,221 | 12.9 |
| At 2.5, 32 s | 46543f6b | 69% | 100 / 4,178 | 8,323 | 12.7 |
| `uneven/import`, the other tenants, 35 s | 70adfe1 | 100% | 1.7 / 53 | 819 | 16.8 |
| | 46543f6b | 100% | 1.4 / 21 | 498 | 17.6 |

**Roofline.** On that machine multiple 2 kept 29 of 32 cores busy, so it lacks cycles: 13.2 cores in the request threads, 3.8 in the nodes' stream pools, 7.3 in the generator and 1.6 in the stand-in.
The nodes need about four times the 3.2 µs of an ideal design (estimated).

## Wrong guesses and failures

- **The wakeups did not fall.** A possible cause is that Tokio's unpolled events share a later wakeup, which both delays them and saves CPU time. Here each event wakes a thread at once.
- The first version left the timers to a Tokio thread, which cost 0.16 cores with the state on disk. It also divided every chain after 0.5 ms, when most batches were about to respond.
- **Core lending stays.** Placements were switched every 4 s in one overloaded run at multiple 2, so each inherited the previous one's backlog. These are the medians of about ten seconds' p99, in ms.

| The other threads may also use | Get | Write | Delivery after the acknowledgement |
|---|---|---|---|
| No request core | 155 | 625 | 979 |
| The nodes' and the generator's cores | 377 | 572 | 65 |
| Only the nodes' | 117 | 364 | 23 |
| Only the nodes', at 14 more nice levels | 263 | 555 | 1,421 |
| Only the generator's | 443 | 653 | 117 |
| Both, at 14 more nice levels, with unpinned request threads | 92 | 676 | 716 |

Lending only the nodes' cores is the next thing to try.

## What remains with the state on disk

User code is 4 of the request threads' 6 to 7 cores, in a flat profile. Its largest parts are copies (0.33) and cache misses in the searches of a state run's blocks and files (0.5).
Submitting reads takes 0.5 to 0.8 cores, and sending 0.4 to 0.7. `DEFER_TASKRUN` was not tried. The generator's profile is flat too, and the stand-in's is mostly the kernel's reads and writes; neither was changed.
