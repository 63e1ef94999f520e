# G5: the Rust client hangs behind nginx with TLS

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** Gets, puts and scans are `unavailable` through an nginx 1.22.1 that terminates TLS. The Python client works, and so does nginx 1.31.1.
- **Cause.** The client waits for the response headers before it sends its first batch (`logkv-client/src/pipeline/stream.rs`), and nginx buffers them until the response has data.
- **Test.** `test_rust_client_works_behind_nginx_with_tls` in `tests/known_issues/test_client_transport.py`, an expected failure.
