# R3K2: concurrent large puts time out over a distant link

Status: fixed

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** At a round trip of 300 ms, without a rate limit or a fault, 16 and 17 of 64 concurrent puts of 1 MB from one Python client failed after 15 s with `OutcomeUnknownError`. With the server of release 0.2, all passed in 3.6 to 4.7 s. At 600 ms, an `import` of 60 MB took 35.6 s instead of 6.0 s.
- **Cause.** 76b90c8 reduced `INPUT_WINDOW_BYTES` in `crates/logkv-server/src/unread_input.rs` from 8 MiB to 1 MiB. The client has one pipeline per node, so it uploads 1 MiB per round trip while the timeouts of its queued requests run.
- **Fix.** The window is 8 MiB again. Any window that holds few enough small frames for P10 is too small for a distant link, and hyper sets one window for all streams.
- **Cost.** [P10](P10-resume-txid-split-and-small-messages.md) again occurs with one stalled pipeline, instead of three.
- **Test.** `node_advertises_a_stream_window_of_at_least_8_mib` in `crates/logkv-server/tests/isolation`.
  With the window of 1 MiB, it fails on the advertised size; it does not measure an upload.
