# HG14: valid HTTP requests got no response

Status: fixed

- **Found by** an independent model test of the HTTP server with other programs.
- **Symptom.** A request whose client closed its sending direction got no response, although its put might commit. With `Expect: 100-continue`, a put over HTTP/2 waited for 30 s and failed, and an oversized one over HTTP/1.1 got a reset instead of 413.
- **Cause.** hyper's `half_close` was off. hyper sends `100 Continue` only for HTTP/1. A refused body was not discarded if its request had `Expect`, although a client need not wait.
- **Test.** `tests/cluster/http_requests.rs`.

## Half-closed connections

A client that has gone sends the same FIN as one that still reads. Only the reset with which its host answers the next byte tells them apart, and that fails the write after it.

| Option | Outcome |
|---|---|
| `half_close` alone | Rejected. hyper then does not read during a request, so that of a client that has gone runs to its end, and its watch lasts for two heartbeats, up to 2 minutes |
| An interim 1xx response as the probe | Rejected. HTTP/1.0 has none, and the simple clients that half-close take the first status line for the answer |
| Send `HTTP/1.`, with which every response starts, one byte at a time | Chosen. The bytes follow the end of the input after 0, 12, 48 and so on up to 4,368 ms, and the client receives the same bytes as without them |

A watch has sent its head, so it sends heartbeats on the same schedule. `HalfCloseTransport` reads one byte ahead to see the end of the input. It relies on hyper's flush at the end of each poll.

**Cost.** A client that has gone is noticed after 12 ms or up to three round trips, instead of at once. A half-closed watch gets a few more `progress` events.

## `Expect`

A refused HTTP/1 body is now always discarded, for up to 2 s. That alone would take the next request of a client that omits the body for it, so a response before such a body has `Connection: close`.
hyper 1.13 exposes neither `h2`'s `send_informational` nor the stream's ID, so HTTP/2 gets no `100 Continue`.
An immediate 417 would break the clients that send the body without waiting, or after a second. So the 417 comes only if the body has not begun after 3 s.
