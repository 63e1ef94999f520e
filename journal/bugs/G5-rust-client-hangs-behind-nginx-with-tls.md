# G5: the Rust client hung behind nginx with TLS

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** Gets, puts and scans were `unavailable` through an nginx 1.22.1 that terminates TLS. The Python client worked, and so did nginx 1.31.1.
- **Cause.** The client waited for the response headers before it sent its first batch, and nginx buffers them until the response has data.
- **Fix.** A pipeline starts with a probe, and is open once that is answered (`pipeline/stream.rs`). The answer arrives with the headers, so it adds no round trip.
- **Test.** `requests_pass_a_proxy_that_buffers_response_headers` in `crates/logkv-server/tests/isolation/client_paths.rs`.
