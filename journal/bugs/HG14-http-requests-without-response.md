# HG14: valid HTTP requests get no response

Status: open

- **Found by** an independent model test of the HTTP server with other programs.
- **Symptom.** A request whose client closes its sending direction gets no response, although its put may commit. With `Expect: 100-continue`, a put over HTTP/2 waits for 30 s and fails, and an oversized one over HTTP/1.1 gets a reset instead of 413.
- **Cause.** From reading: `create_builder` leaves hyper's `half_close` off; a fix must still release the watches of closed connections. hyper sends `100 Continue` only for HTTP/1, and `RequestBody` neither sends it nor refuses the header.
- **Test.** `test_half_closed_request_gets_response`, `test_oversized_put_with_expect_header_gets_413` and `test_http2_put_with_expect_header_gets_100_or_final_status` in `tests/known_issues`, expected failures.
