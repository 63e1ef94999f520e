# The cost of single requests

## Problem

The peak mix uses a few pipelined connections, at 9 µs of CPU for a request. Separate apps send HTTP requests or unary gRPC calls, at 68 to 94 µs. The target
was 25 µs, and **it was missed**.

`benchmarks/connections` gives each of 5,000 apps its own tenant, token and connection. Figures are the CPU time of three nodes and two sequencers, from one run each, on a
32-core virtual machine with a load average of 28 to 120 from compilers. That load slows memory, so only adjacent rows compare. No build here has the request threads of
the later change "Run a node's requests from socket to socket on one thread".

## Where the time went

The empty HTTP handler alone took 33 µs at 200,000 requests/s. The kernel had 30 to 45% of a get. The rest of the profile was flat, and led by functions that
only follow a pointer into a connection's state. So I attribute it to cache misses: each connection is used once in 25 ms, and has about 40 kB.

## Changes

| Step | Change | Reason |
|---|---|---|
| 1 | A connection joins its small HTTP/2 writes | `h2` flushes after each data frame above 256 bytes, so the trailers took a second write |
| 1 | Calls on one key run in the connection's task | Their tasks moved to other threads, and contended for the connection's lock |
| 1 | Unary data calls bypass tonic's service, and HTTP puts the router | Two buffers of 8 KiB and several boxes for each call |
| 1 | A connection keeps its session and its timer, and has its own reference counts | The token's hash and cache took 3%, and all threads wrote the same counts |
| 2 | A connection's futures have one allocation, and its allocations are prefetched together | Independent misses overlap |
| | The input monitor of an idle pipeline has no timer | It woke four times a second. Not timed |

The parts of step 1 were timed only together, because an optimized build took 5 to 14 minutes.

| µs for a request | Before | Step 1 | Step 2 |
|---|---|---|---|
| `/livez`, 200,000/s | 32.9 | 33.3 | 26.6, 26.1 |
| HTTP get, 200,000/s | 48.1 | 45.5 | 43.3, at only 168,000/s |
| The same through a node that is no replica | 71.3, at only 162,000/s | 68.5 | 63.4, at only 132,000/s |
| gRPC health check, 100,000/s | 62.2 | 59.8 | |
| gRPC get, 100,000/s | 99.1 | 82.3 | |
| HTTP get, 30,000/s | 64.5 | 76.4, at only 14,500/s | 57.6 |
| gRPC get, 30,000/s | 94.6 | 78.7 | 77.0 |
| HTTP put and gRPC put, 15,000/s | 133, 166 | | 134, 162 |
| The mix through unary gRPC at multiple 0.05, nodes only | 76.2 | | 69.9 |

Step 2's build also has `Server-Timing`, and its runs at 200,000/s had a load average of 74, against 28 for the others. At that load, the unary mix at multiple 0.5 collapsed:
5% succeeded, with 10.4 cores in the generator, which waited for cores half of the time, and 2.7 in the nodes. Multiple 0.25 had collapsed alike before the changes, with two
generator threads. I blamed Tokio's budget in the client's shared task, but lifting it did not prevent this. The cause is not known.

After step 2, 40,000 gRPC connections with one idle watch each, to random nodes among 8, took 1.4 cores and 3.1 GB, with default settings and no error.

## Wrong guesses, and what was not built

- I expected the shared reference counts and the timers' lock to matter. The empty handler did not change at all without them.
- Polling a stream within hyper's executor call would lose the batching, since `h2` flushes whenever it accepts the next stream. So streams are queued and polled afterwards.
- Barriers, write lanes and forwarding were already shared by all connections. Holding forwarded reads until the previous batch is answered would enlarge the batches, at up to
  one round trip of latency. The ratio was already 1.5, so I left it.
- The empty handlers exceed the target. The next step would be a connection loop without hyper, with buffers for each thread instead of each connection, and batched
  system calls. It would replace the libraries' HTTP parsing and flow control.
