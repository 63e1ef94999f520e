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

## grpclib instead of grpcio

The figures above are grpcio's, which release 0.1 used. Its native threads were the cause of most faults outside a plain script:

- Under gevent, the first call never returned.
- A child of a process that had made a call could make none: 0 of 12 children got an answer, under each value of
  `GRPC_ENABLE_FORK_SUPPORT`. Its fork handlers also aborted 4 of 40 children that never touched gRPC.
- A cancelled call completed later on gRPC's thread, and logged an error if its loop had closed: 122 times in 120 runs.

One option was to detect each context and raise. That is clear, but rules out gunicorn's `--preload` and its gevent workers. The
other, which I chose, is grpclib: HTTP/2 in pure Python on the caller's event loop. I expected it to cost CPU. It saves some,
because a message no longer crosses a thread. Microseconds of the client's CPU, in three alternating runs:

| Operation | grpcio 1.86 | grpclib 0.4.9 |
|---|---|---|
| Blocking get, one at a time | 752-909 | 373-461 |
| Async get, one at a time (the library's gain alone) | 663-885 | 227-266 |
| Async get from 256 tasks | 35-41 | 31-38 |
| `get_many`, each key | 17-20 | 12-19 |
| Scan, each row | 2.7-3.1 | 2.5-3.4 |
| Get of 1 MiB | 2,791-3,199 | 2,053-3,216 |
| Put of 1 MiB | 2,903-3,684 | 2,267-3,145 |
| Opening each of 3,000 watches | 1,243-1,542 | 1,223-2,002 |

grpclib reports a lost connection by cancelling the task that reads. So each call has a task of its own, and no cancellation
reaches a caller's `asyncio.timeout` or `TaskGroup`.

## When the background loop cannot answer

A blocking call's timeout runs on the loop, so the call waited forever whenever the loop did not run.

| Cause | Now |
|---|---|
| The interpreter is finalizing, and daemon threads have stopped | `close` returns, and other calls raise |
| The garbage collector runs a finalizer on the loop's thread | `close` is queued, and other calls raise |
| A finalizer on that thread waits for a lock that the caller holds | The caller checks the loop each second, and raises after its timeout |
| A signal handler calls while the interrupted call holds its future's lock | A call waits on a bare lock, which the loop only releases |

asyncio resolves host names in a thread pool that refuses work once the main thread ends, so the loop uses plain threads for that.
Under gevent the loop keeps a native thread: as a greenlet it would count as the running loop of every other greenlet.

That thread and its caller could deadlock at the first call. Each created its gevent hub, the first hub imports gevent's event loop, and
after `patch_all` a wait for an import lock needs a hub too. The gevent test hung in three full runs and in none of 1,360 runs alone, so I
first searched the server for a watch that loses events. Two cores and `faulthandler` showed the two stacks. A timer that I had added to print
the greenlets hid the fault, because it created the hub. With 20 ms added to each import, 8 of 8 first calls hung. The caller now creates its hub first.

## Generated code

The build hook compiles the `.proto` file, so no generated code is committed or can be stale. It needs the repository, which a
git URL provides. The compiler is pinned to an older release, because its version is the minimum protobuf runtime of every user.

## Cheaper gets

With 256 concurrent gets of 1 KiB, a get took 40 to 44 µs of the client's CPU, spread over six coroutines, three protobuf objects and one exchange. Times are of a loaded machine.

| Change | CPU for a get, µs |
|---|---|
| The gets that start before one write share a message and an exchange, and enter the retry loop only after a failure. The tenant's replica is cached | 18.1 to 19.1 |
| One pass over the responses, and one coroutine | 14.7 to 16.5 |

Running a tenant's concurrent gets as one group of the retry loop was rejected without being built: a cold key would delay the others, and a process with many tenants would gain nothing.
The remaining profile is flat. Disabling the garbage collector gains about 1.5 µs, which is not the library's decision.
