# Request threads that run a request from socket to socket

## Problem

Waking and parking threads took a quarter of the nodes' CPU time with the state on disk, and a host that stole half a core raised the get p99 at multiple 2 from 5 to 95 ms. On the test
machine, a virtual machine whose idle cores halt, a wakeup costs its two threads about 50 µs together: 1.1 cores for 21,000 context switches a second.

Both follow from how Tokio's multi-threaded runtime works:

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
