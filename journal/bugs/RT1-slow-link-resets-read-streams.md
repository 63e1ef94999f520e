# RT1: a node reset streams that were being read over a slow link

Status: fixed

- **Found by** an independent review of the fix of G1, on the running programs.
- **Symptom.** 1,000 resumed watches shared a link of 4 MB/s. It carried 391 MB in 100 s, the node reset 804 streams, and one watch delivered.
- **Cause.** A stream counted as unread unless it completed a part of 256 KiB in 10 s. Each reset stream reconnected and waited, which reset the next.
- **Fix.** A stream is unread only if it writes no byte, and its connection either writes none or has written data that was queued later
  (`connections/progress.rs`). This relies on the round-robin order of the `h2` library, because hyper does not expose a stream's send window.
- **Rejected.** Counting a stream's bytes alone is not enough: with large frames or a small connection window, one round can exceed 10 s.
- **Cost.** A lock and an atomic addition for each write of a body; not measured. Beside other traffic, an unread stream may be reset later than after
  20 s. The timeouts for ended and absent tokens still count whole parts, so that a trickle does not extend them.
- **Tests.** `replays_that_share_a_slow_link_are_not_reset` in `crates/logkv-server/tests/isolation`.
  `unread_replays_are_reset_on_a_connection_with_other_traffic` guards the fix of G1.
