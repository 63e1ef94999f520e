# Tests that changed with the fixes of release 0.5

Models that had not written a change reviewed it, by reading.

| Change | Verdict |
|---|---|
| The format tests expect version 4 until `upgrade-format`; `promotion_schedule.rs`; `test_node_on_a_copy_serves_only_the_past`; the simulator's check of lost times; `bucket_mistakes.rs` | As strict, or stricter |
| `late_checkpoint_does_not_hide_that_of_the_last_deletion` compares names (91e0889b); three tests shorten the retention after their writes (ff423157); two read their epoch (a849ad8b) | As strict |
| The scan's request count runs without a sequencer (495a7477) | As strict for its subject. It no longer covers a latest scan |
| The idle cluster runs in the simulator (495a7477) | 100 s instead of 6, but not on the real binary |
| Two checks of progress start when their faults have ended (e0e65269) | Weaker, and justified |
| `log/backpressure.rs` gives the sequencers' reads no latency | **Weaker.** With the exact check of DL6, 6 of 3,000 writes exceeded its 250 ms |
| `log/latency.rs` has its 12.5 HEADs for each PUT again, and allows 2 listings | **Weaker** in cost |
| R2I2's test requires a start to wait for the listing of `index/` | Inverted by the fix of DL10 |
| The index's model test requires an exact size always, and an exact listing only within 3 s | Slightly weaker for the listing |

Not reviewed: the tests of a watch's return to its zone (d556f965), the offset in `restore_refuses_lost_txids_after_a_claim_during_a_forward_step`, and the clients' tests that follow new signatures.
