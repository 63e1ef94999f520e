# The TypeScript client

Generated clients for Node.js made 3,000 to 8,000 gets/s, and left request IDs, retries and watch resumption to each app. The goal was 150,000 gets/s in one
process, with the Python client's promises.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Transport | `node:http2` with our own gRPC framing | The client needs each call's bytes for its silence checks, and its own reconnection |
| Messages | ts-proto, generated at each build | Txids become numbers. `buf.gen.yaml` turns the few full 64-bit fields into strings, without a change to the `.proto` files |
| Watches | `MultiplexWatches`, as in Rust | Python's call for each watch ends at about 4,000 for each node |
| Unread replays | The call ends at 8 MiB of queue, and resumes later | Every call is then always read, which removes Python's detection of streams that block HAProxy |
| Connections | One for the pipeline, and one for all other calls | No replay delays a probe's answer, so Python's pings are not needed. A slow link's shared queue does ([HG113](bugs/HG113-typescript-replay-restarts-on-shared-queue.md)) |
| Process exit | One timer is referenced, only while a call is pending | A script that forgets `close()` still ends |

JavaScript needs checks that Python does not: unknown options, `ifTxid: undefined`, unpaired surrogates in keys, and `TextDecoder`'s removal of a leading U+FEFF.

## Speed

`benchmark.ts` with 256 callers, 100-byte values and every value checked, for 3 s, against three nodes on the same 32 cores. The variants of each table ran alternately.

| 20 tenants, load average 70 | Thousand gets/s | CPU µs per get |
|---|---|---|
| First version | 85, 73, 98 | 11.9, 13.0, 11.5 |
| An array with reused IDs instead of a `Map` of requests in flight | 97, 95, 129 | 7.6, 7.7, 6.7 |
| And one async function for each get instead of two | 118, 129, 139 | 6.5, 6.2, 6.1 |
| And batches at `setImmediate` instead of `nextTick` (no gain, not kept) | 112, 139, 119 | 6.9, 6.0, 7.0 |

The `Map` did not show in the CPU profile. `--trace-gc` showed about 0.7 MB promoted at each scavenge.

| 100 tenants, load average 31, the same client | Thousand gets/s | CPU µs per get |
|---|---|---|
| The benchmark has an object for each of its 100,000 keys | 120, 127, 147 | 8.0, 7.4, 6.7 |
| It has one buffer for each tenant | 170, 172, 134 | 5.8, 5.6, 6.8 |

No run had an idle machine. About 4% of the remaining time is ts-proto's conversion of each 64-bit field through a `bigint` and a string.

## The three clients in one set of scenarios

`tests/python/test_client_scenarios.py` found no difference in what is applied or delivered. The command line drives Rust, so only its streams keep a client across a fault.

| With a paused node, three runs | Rust | Python | TypeScript |
|---|---|---|---|
| A get, s | 0.5, from a new process | 1.1 to 1.6 | 1.1 to 1.6 |
| A watch's next event, s | 0.8 to 1.6 | 1.2 to 1.8 | 1.1 to 1.7 |

- The command line's JSON error has no `is_position_refused`, so its driver matches the message.
- With `writes_per_s` 0 and a timeout of 2 s, Rust reported `throttled` at once, and the others after 1.5 s. This was seen once.
