# One thin layer for gRPC and HTTP

## Problem

Both interfaces must share a port, give the same answers and errors, bound what a client can cost, and run
in the simulator. A unary call should cost less than twice an empty handler on the same stack.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The server loop | hyper-util's automatic HTTP/1 and HTTP/2 builder on a `Listener`, with timers from the `Environment` | `tonic::transport::Server` and `axum::serve` use Tokio's timers and spawner, so the simulator could not pause or kill a node |
| Where a token is checked | Before the body is read; each gRPC call gets a service that holds its session | In the handler: a client without a token could make the node buffer 8 MiB per call |
| Query strings | A small parser from which each handler takes its parameters | Form decoders replace invalid UTF-8, which turns one prefix into another |
| The OpenAPI document | A file, checked by schemathesis and by a test that sends each documented parameter | Derive macros: they would repeat each parameter beside the code that takes it, and check nothing more |
| TLS between processes | A `Network` that wraps every connection | An option in each protocol: the feed, the standbys and forwarding would each need it |
| The TLS handshake | On the connection's first read | In `accept`: a silent peer would block the others, or need a second limit and timeout |
| Connections past the limit | One answer with the cause, then close | Not accepting: clients would hang in the backlog, and so would the liveness probe |

The rejected options were not built; the reasons come from their source or from reasoning.

## What went wrong

**gRPC errors were unreadable in Go.** `grpc-status-details-bin` held a bare `logkv.v1.Error`. The Rust and
Python clients agreed with the server, so every test passed. grpcurl printed `Internal: grpc-status-details-bin
mismatch` for `future_txid`, because Go decodes the field as `google.rpc.Status` and compares the codes. The
details now have that encoding. A message that quotes a 1,024-byte key of control characters could also pass
the 8 KiB that gRPC libraries allow for metadata, so a status now keeps 1 KiB of it.

**A forwarding node hid `throttled`.** Nodes forward through the Rust client, which retried a throttled read
for up to 10 s. A sequential reader that was over its limit never saw the refusal, and in an overload the retries
would have added load. The test that runs each case on a replica and on a forwarding node found it.
`retry_throttled` is now off between nodes.

**A length limit does not bound memory.** An empty list item is 2 bytes on the wire and 50 to 150 once decoded,
so an 8 MiB batch could take hundreds of megabytes (computed, not measured). The codec counts fields before it
decodes a message of over 400,000 bytes. A normal batch of 256 KiB skips that pass.

**The newest exporter would have recorded nothing.** metrics-exporter-prometheus 0.19 is built on `metrics` 0.25 and the
workspace uses 0.24, so it would have installed a recorder that no crate wrote to. It compiled; the lock file
showed it. A test now looks for a metric of the server and one of the node in `/metrics`.

**A cursor decided the shape of a page.** A request with only a cursor does not say `keys_only`, and would
have printed `"value": ""` for every key. The HTTP layer now expands the cursor first.

## Cost

CPU time of the node per request, kernel included, in µs: three alternating runs of 150,000 requests from
h2load (128 HTTP/1 connections, or 8 HTTP/2 connections with 32 streams each), for one cached 100-byte value
and a tenant token. It was a shared 32-core machine at a load average of about 85, so only the ratios mean much.
The empty handlers are `/livez` and `grpc.health.v1.Health/Check`. The get is a whole latest read, with its
token check and its barrier.

| `up --threads` | Request | Empty handler | Get, first version | Get, now |
|---|---|---|---|---|
| 1 | HTTP/1 | 18.4, 14.7, 14.6 | 34.1, 21.1, 31.7 | 30.7, 22.9, 25.7 |
| 1 | gRPC | 14.7, 10.6, 14.8 | 25.4, 20.5, 24.7 | 23.3, 18.9, 22.8 |
| 4 | HTTP/1 | 24.4, 22.2, 21.9 | 47.1, 48.2, 43.7 | 44.9, 43.4, 46.1 |
| 4 | gRPC | 23.3, 22.3, 21.2 | 40.3, 41.7, 41.0 | 40.6, 40.5, 38.4 |

gRPC is at 1.5 to 1.8 times the empty handler. HTTP is at 1.6 to 2.1, so it misses the goal in one run of six.

The profile of the first version had allocation and `memmove` at the top. An async function that takes a future
by value holds it twice, and a get passed through three such wrappers. Pinning the future before the call took
`Session::get` from 6,192 to 1,520 bytes, and a second latency histogram was removed at the same time. I expected
a fifth of the cost; together they gave 2 to 19% by the medians, which is near the noise. The rest of the profile
is flat: the kernel has 23 to 41%, and no function of the node has more than 5%.
