# G4: the Rust client failed on a slow link

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A Rust watch never passed a 4 MB transaction at 1.6 Mbit/s, and reported nothing. `scan` and `export` of 45 MB always failed at 8 Mbit/s.
- **Cause.** Silence was counted for each whole message, and 32 pages shared one link within one timeout. Replays, large responses and large requests had the
  same fault: none could take over 10 or 15 s, whatever `timeout` was. The Python client counted whole messages too.
- **Fix.** Each byte of a response's body is progress (`transport/data_meter.rs`). The client cannot see the progress of an upload, so its limit on silence doubles with
  each attempt that ended at that limit. `scan` and `export` adapt the bytes in flight to the pages' latency (`bulk/read_window.rs`).
- **Rejected.** Counting all bytes of the connection: a proxy sends window updates while its node is silent. Counting written bytes: the kernel buffers megabytes.
- **Cost.** A scan starts with 1 MiB in flight, and doubles that in each round trip; not measured. One request must still fit into its `timeout`, and so must the pages in flight
  when a link suddenly becomes several times slower.
- **Tests.** `watch_and_replay_pass_a_transaction_that_takes_longer_than_the_timeout` and `large_requests_and_responses_pass_a_slow_link_within_their_timeout` in
  `crates/logkv-server/tests/isolation/client_paths.rs`, the test in `read_window.rs`, and Python's `test_slow_message_is_not_silence`.
