# L14: a resumed node's time was behind by its pause

Status: fixed

**Found by** independent testing of release 0.2 on the running programs. After a pause, `as_of_time=-1s` missed a write of 4 s earlier, and an expired token was accepted.

**Cause.** As in L6: a heartbeat's reply that had waited in the socket counted as current.

**Fix.** The reply returns the heartbeat's send time. The store's time was read between that and the reply's arrival, and the node moves its estimate only into that range.
The welcome is dated in the same way.

**Cost.** A few bytes in each reply, in protocol 3.

**Test.** `reply_that_waits_in_a_paused_node_does_not_set_its_store_time_back` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`.
