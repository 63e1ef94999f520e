# Tests that changed with the fixes of release 0.5

Models that had not written a change reviewed it, by reading.

| Change | Verdict |
|---|---|
| The format tests expect version 4 until `upgrade-format`; `promotion_schedule.rs`; `test_node_on_a_copy_serves_only_the_past`; the simulator's check of lost times; `bucket_mistakes.rs` | As strict, or stricter |
| `late_checkpoint_does_not_hide_that_of_the_last_deletion` compares names (91e0889b); three tests shorten the retention after their writes (ff423157); two read their epoch (a849ad8b) | As strict |
| The scan's request count runs without a sequencer (495a7477) | As strict for its subject. It no longer covers a latest scan |
| The idle cluster runs in the simulator (495a7477) | 100 s instead of 6, but not on the real binary |
| Two checks of progress start when their faults have ended (e0e65269) | Weaker, and justified |
| `log/backpressure.rs` gives the sequencers' reads no latency | **Weaker.** With the exact check of DL6, 6 of 3,000 writes exceeded its 250 ms. [CI5](bugs/CI5-weakened-tests.md) has restored the latency |
| `log/latency.rs` has its 12.5 HEADs for each PUT again, and allows 2 listings | **Weaker** in cost |
| R2I2's test requires a start to wait for the listing of `index/` | Inverted by the fix of DL10 |
| The index's model test requires an exact size always, and an exact listing only within 3 s | Slightly weaker for the listing |
| The tests of a watch's return give its zone two replicas (d556f965) | As strict for watches, whose zone still fails as a whole. The placement's test accepts a slow node as a replica, which is one. No test returns a watch to a zone's only replica on the real binary |
| `restore_refuses_lost_txids_after_a_claim_during_a_forward_step` starts 400 s before the step, not 200 (5d340c95) | As strict. A lane has half of each second's txids, so its longest lost epoch lasts 200 s instead of 100, and the offset is still twice that. Neither version restores after the bucket's clock has reached the step |
| DL10's two unit tests (a5ecde4f) | Stricter: they forbid any start before the check. No test covers a slow listing in an empty bucket, which now waits too |
| The two tests of idle stores exempt a standby's write check (000380fb) | Weaker by one name, and justified: no other request shows a standby's permission to write (BP1). Neither bounds the rate of those PUTs. The cluster's test also requires that no object is created |
| `clones.rs` and `tokens.rs` also deny the deletion of a spare object (000380fb) | As strict. The old tests required R2I3's bug, and two new ones refuse a clone's node where deletions work |
| `replica_behind_the_watermark_is_reset` waits for the first reset (000380fb) | As strict |
| `new_requests_are_sent_at_once_and_old_ones_at_half_of_their_rate` expects 14 and 6 thousand old requests, not 10 and 10 (003eae08) | As strict: the total and the first interval are unchanged, and the 4,096 overdue requests that pass the pacer are the fix of MX1 |
| The wrong step of `leading_request_id_is_applied_once…` runs in format 4 (877c5aa1) | Slightly weaker, since the test of format 5 lacked the refused write. It has that now |
| `check_erasure` accepts no reported problem in place of the erasure (877c5aa1) | Stricter |
| WA7's expected failure looks for a usage record in the bucket, in format 4 (6e8c7f41) | Adequate |
| DL7's expected failure required a 200 for the second tenant; its regular test requires `invalid_argument` in format 4 (52272668) | Requires less: the write is refused, not lost |
| `epoch_that_fills_a_block_continues_in_its_lane` waits for the second that it needs | As strict |

Not reviewed: the clients' tests that follow new signatures.
