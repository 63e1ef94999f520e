# The Python client

**Problem.** A blocking and an asyncio client need the same failover, retry and resume rules. Two copies of those rules would
diverge, and one unary call for each request costs about 0.6 ms of Python CPU. All times are from a shared machine.

## One asyncio core

| Option | Result |
|---|---|
| A state machine without I/O, and two drivers | Not built: the drivers (timers, streams, cancellation) are most of the code |
| Blocking unary calls | p50 0.73-0.88 ms, 560-590 µs of CPU. No batching, and a paused node is noticed only at the timeout |
| asyncio over the pipeline (chosen) | One at a time: p50 0.81-0.86 ms, 620-650 µs. From 256 tasks: 42-46 µs. `get_many`: 16-21 µs |
| The blocking client on that core, in a background loop (chosen) | p50 1.23-1.26 ms, 1,030-1,080 µs: the two thread switches cost 0.4 ms |

I first took 1 ms for a sequential get to be a bug in the client. The unary baseline showed that over half is gRPC and thread
wakeups. The blocking client's extra 0.4 ms is the price of one implementation. Streams cross threads once for each page, not row.

The unit of retry is a group of requests with one future, and a single call is a group of one. A batch therefore creates no
task for each key. `ParamSpec` wrappers give the blocking methods their types without repeating a signature.

## Streams start eagerly

With a lazy generator, `watch = client.watch(); client.put(...); next(watch)` misses the put. So each method returns after the
first page, at the cost of `async for x in await client.scan()`. Cancelling an async generator also finishes it, so
`wait_for(anext(watch), 1)` would end a watch silently. The stream keeps the pending read in a task that outlives the caller's.
That task then kept a dropped watch open on its node, which a test with a limit of one watch found; `__del__` cancels it.

## Liveness

| Design | Idle CPU with 3,000 watches |
|---|---|
| Each watch waits with a 1 s timeout and then probes | 27% of a core |
| One probe a second for the connection (chosen) | 7% |

The longest get in three trials each: 0.02 s after SIGKILL or SIGTERM of its node, and 1.03-1.12 s after SIGSTOP.

A node that is cut off from the sequencer answers probes and no request, and its own topology still lists it. The client waited
there for the whole timeout (15 s in the test with mock nodes). It now asks another node after 1 s and moves the requests. That
alone would flap: any version that differed from the table's caused a fetch, so each probe of the cut-off node would have brought
its old topology back. Only a change of a connection's version does that now, as in the Rust client.

The first version read the cluster's time once, from the stream's headers. The simulator found that this is wrong in the Rust
client after drift or a delayed header. Both clients now take the time from every response batch.

## What grpcio does

- Version 1.76 logged 1,476 `BlockingIOError`s in 4,000 calls from two event loops; 1.80.1 to 1.86.1 logged none in 1,000. A
  program with both clients has two loops, so the minimum is 1.80.
- A cancelled call completes later on gRPC's thread. If its loop has closed, another loop logs an error: 122 times in 120 runs
  that closed open watches. A delay of 50 ms in `AsyncClient.close` made that 0. With 3,000 open watches, about a tenth remain.
- In 1.80, closing a channel does not end a streaming call that is being read, so a watch hung when its connection closed. Only
  a run of the tests on the minimum versions showed that. The connection now cancels its calls itself.
- Its fork handlers aborted 4 of 40 children that never touched gRPC, and 0 of 40 with `GRPC_ENABLE_FORK_SUPPORT=0`. The client
  does not set that variable, because it would change other libraries in the process.

## Generated code

The build hook compiles the `.proto` file, so no generated code is committed or can be stale. It needs the repository, which a
git URL provides. The compiler is pinned to an older release, because its version is the minimum protobuf runtime of every user.
