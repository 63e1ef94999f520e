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
| The two tests of idle stores exempt a standby's write check (000380fb) | Weaker by one name, and justified: no other request shows a standby's permission to write (BP1). Since 4f98b9da the sequencer's test allows 60 of those PUTs in 300 s. The cluster's test does not bound them, but requires that no object is created |
| `clones.rs` and `tokens.rs` also deny the deletion of a spare object (000380fb) | As strict. The old tests required R2I3's bug, and two new ones refuse a clone's node where deletions work |
| `replica_behind_the_watermark_is_reset` waits for the first reset (000380fb) | As strict |
| `new_requests_are_sent_at_once_and_old_ones_at_half_of_their_rate` expects 14 and 6 thousand old requests, not 10 and 10 (003eae08) | As strict: the total and the first interval are unchanged, and the 4,096 overdue requests that pass the pacer are the fix of MX1 |
| The wrong step of `leading_request_id_is_applied_once…` runs in format 4 (877c5aa1) | Slightly weaker, since the test of format 5 lacked the refused write. It has that now |
| `check_erasure` accepts no reported problem in place of the erasure (877c5aa1) | Stricter |
| WA7's expected failure looks for a usage record in the bucket, in format 4 (6e8c7f41) | Adequate |
| DL7's expected failure required a 200 for the second tenant; its regular test requires `invalid_argument` in format 4 (52272668) | Requires less: the write is refused, not lost |
| `epoch_that_fills_a_block_continues_in_its_lane` waits for the second that it needs | As strict |
| The tolerance of `takeover_schedule.rs` is 100 ms plus 2% of the paused time, not 500 ms (93ff8dab) | Stricter below 20 s of pauses, and weaker above, where the old limit was wrong: the drifts add up. Since 4f98b9da idle time lowers it by 6%, near the 8% by which the clock corrects itself |
| `promotion_schedule.rs` fails its source with `add_outage` (93ff8dab) | As strict. The setup was wrong: the first matching fault applies, so an earlier one let requests pass during the outage |
| `log/backpressure.rs` runs with instant and with slow reads (2d860535) | Stricter: the old variant and every assertion remain. With slow reads it bounds the commit time, not the acknowledgement |
| `restart_of_everything_reads_only_the_recent_headers` has constant latencies (fa49999d) | As strict: the limits are unchanged, a PUT takes the old mean, and a read 100 ms instead of a mean of 78. It no longer covers varying latencies |
| `shared_boot_id_with_a_higher_uptime_moves_no_clock` allows the age to lag by the measured downtime, not 3 s (fa49999d) | As strict against a forward step, its subject. Slightly weaker for the lag, since nothing bounds that downtime |
| `claimant_that_seals_expired_slots…` accepts the failure of a write that is older than the retention (5d88ac62) | As strict for the paused node. The old demand that all 400 writes commit was wrong. Since 4f98b9da the only accepted error is `request_id_expired`, and the 100 first writes and one through the paused node must commit |
| `upload_that_lands_again_after_a_rollback_does_not_hide_it` starts after a usage record (fa49999d) | As strict. Only the setup changed, and it still asserts its precondition |
| `benchmarks/rolling-upgrade` has latency limits (2d860535) | Stricter, since it had none. Writes and their delivery get 250 ms more than at the peak. Its one recorded run missed the limit for gets ([CI5](bugs/CI5-weakened-tests.md)) |
| `unknown_format_version_is_refused_by_name` also updates the checksum (d8ceaafb) | As strict. The old input was a damaged object, which `flipped_bit_in_a_format_version_is_corruption` now covers |
| `index_of_a_backup_is_rebuilt_beside_its_original` passes `--open-backup` (8c9cb14f) | As strict. `rebuild_does_not_open_a_backup_by_default` tests the old command line |
| `test_restore_undoes_writes_that_exceeded_the_quota` exceeds the quota with new keys, not with overwrites (96b98508) | **Weaker.** The old test was right, but passed through an exemption that any token could use. Its case is `test_restore_undoes_overwrites_that_exceeded_the_quota` since the second fix of [BP5](bugs/BP5-commands-and-storage-quota.md) |
| `promotion_fences_and_copies_a_source_whose_newest_claim_is_missing` lost the planned move with 2 epochs (03885ffc) | The case required HG33's bug. `planned_move_fails_before_the_fence_if_neither_bucket_has_a_claim` requires a refusal in that state, and a move once the claim is restored |
| The scenario "a shard whose replicas lack the bucket" waits 10 s before it settles (f79eabe7) | Weaker in time, and justified: the new replica may take 13 s instead of 3, which is the cost of `CONFIRMATION_TIME`. The expected placement is unchanged |
| `test_deletion_at_the_txid_keeps_its_event_and_later_generations_end` reads generations only from the shards' directories (98fb2202) | As strict. The helper was wrong: a usage archive's name starts with an epoch. In 4 runs, the new pattern found the generation of every layer and manifest |
| `restarted_node_is_warm_only_once…` pauses the node during the peer's reads, and then kills it (39bbba0c) | As strict. The old test assumed that the peer is no `slow_node`, and failed once. The assertion is the same, and since 4f98b9da the node resumes and restarts by SIGTERM again |

## Since 26f06ec8

| Change | Verdict |
|---|---|
| 4f98b9da changes four tests | Each is stricter than before it, as their rows above say |
| `concurrent_changes_of_different_limits_are_both_kept` and `second_of_two_concurrent_lengthenings_cannot_shorten_the_first` expect `condition_failed`, and repeat the second change after the first has committed (aadf7bca) | **Weaker than necessary.** The refusal is the cost of WA13's fix. But neither now judges a change against one that is accepted and uncommitted, which was their subject. A second ID from 2 ms after the first's acceptance would still reach that case. Both now do so, with their earlier expectations, while the first's upload is delayed |
| `lead_over_the_bucket_clock_adds_no_age_after_an_undetected_stop` expects 7 s, not the true age of 8 s (faf9ce75) | **Weaker** by 1 s of late expiry, which is the cost of WA35's fix. As strict against an early one |
| `time_that_only_the_predecessor_lost_adds_no_age_on_an_absent_standby` has untruncated times and a bucket clock that leads by 1 s (faf9ce75) | As strict for its subject. The inputs changed so that the expected age stays. A new test has truncated times |
| `earlier_releases_are_revoked_once_no_issued_token_is_valid` revokes `earlier-releases` itself in format 1 | **Weaker** in format 1, and justified: the automatic revocation there was HG62. A new test forbids it |
| The tests in `earlier_tokens.rs` open the fixtures `listed-tokens`, and `generate-token-fixture` writes those (38ab4639) | As strict, on whole stores. The old fixtures are unchanged, and two new tests use them as stores that never issued their tokens |
| `forced_promotion_without_listings_claims_only_in_the_original` expects an error for a location that it cannot identify (5f28fa33) | Stricter. The old success without a fence was DL25. It still checks the fence, and now the remedy too |
| `running_source_and_its_copy_share_no_txid_under_any_clocks` computes the copy's lane itself | Slightly weaker: it no longer calls `select_lane`, which now needs a bucket. Tests in `backups.rs` and `promotions.rs` do |
| The other tests of `txid_range.rs`, those of `bulk_fences.rs`, the wire's property test, and two tests that call `select_lane` follow new signatures | As strict |
| Shared setup moves into functions in `last_txids.rs`, `format/cluster.rs`, `promotions/claims.rs`, `promotions/completeness.rs` and `restores/promotions.rs`. A test node's write names its writer, and one assertion prints its duration | As strict |
| `create_earlier_store` removes the tags from the claims (89978d30), and `copy_store` in `txid_lanes.rs` omits the source's `copy/` | As strict. Both now build what release 0.4 and `logkv backup` leave |
| `long_download_is_repeated_after_its_first_failure_but_not_for_ever` also has 2 and 3 failures | Stricter |
| Two thirds of the simulator's seeds have a `min_sublane_width` of 2 or 20 (3d406617) | As strict. No check changed, and the setting draws no random number |
| The two expected failures of HG5 are removed (ee3a782f) | **Weaker.** They passed, but their successors check the bound on tails and the purge's threshold. Only the expected failure of HG93 measures a real node's resident memory against its bound |
| The expected failure of HG12 is removed (ee3a782f) | **Weaker.** It passed, but its successors are unit tests that were never seen to fail. No test fills the disk of `logkv up` |
| The expected failure of WA35 is removed (fcc5b30d) | **Weaker.** Its successor checks the computed age. No test measures a key's lifetime after stopped clocks, and the journal records no rerun of the removed one |
| The two expected failures of WA36 (3c87309a) and that of DL25 (5f28fa33) are removed | As strict, and with more cases, in `handoff_events.rs` and `promotions/fences.rs`. Those do not run the real binary |
| The expected failure of BP5 is a regular test (9fd9de1d) | Stricter: it needs several passes, and compares the restored state |
| The expected failure of SE1 signs two tokens, instead of reading the status (38ab4639) | Stricter. The token for release 0.1 has an expiry that no release could issue, so it does not show what the proof covers |
| The expected failure of SE15 searches the bucket (0a83a55f) | Stricter. Its old check is now a precondition |
| The expected failures of DL16 and WA23 use a copy without the new marks, and an expired first segment | Adequate for what remains. Regular tests have the fixed cases |
| The expected failure of HG2 deletes the pin (89978d30) | Adequate. That replaces the hour's wait, so a longer pin would not make it pass |
| `node_throttles_deep_pipelines_only_above_its_hard_memory_limit` expects the limit at 17.25 GiB, not between 18 and 19 | Stricter. The fix of HG5 lowered the limit to 12 + 3 + 2.25 GiB, and the test checks it to the byte, with a constant of its own |
| The clients' tests pass a list of failed nodes, not one | As strict. Every expected node is unchanged |
| `test_node_that_refuses_the_token_does_not_count_as_failed` records each created connection | Stricter: it also sees a connection that is created and removed |
| `test_standby_is_ready_only_once_it_has_joined` expects 2 problems of the kind `cluster_secret`, not 1 | As strict. The second is the refusal to claim, which the fix of BP2 added |
| `repeats_and_refused_ids_do_not_throttle_new_writes` replaces `invalid_and_repeated_ids_are_bounded_without_throttling_the_other_token` (9c8ad2d1) | **Weaker.** The old test was right for SE22, whose fix [HG94](bugs/HG94-repeats-throttle-new-writes.md) has undone in part. An expected failure took over its bound on repeats, and this review added those for future and expired IDs |
| `lead_and_segment_count_of_leading_request_ids_are_bounded` admits 2,048 commits after a step of 7,300 s, not 0 (75844b60) | Stricter. The old case remains in format 4, and a new test requires that such an ID commits once and delays no deletion |
| The simulator's `wait_for_held_step` ignores leads above 2 hours (559ef28d) | Stricter: the check of expired segments waits in fewer runs |
| The expected failure of SE1 for release 0.1 signs an expiry of one day (6ec3c017) | Stricter. The old expiry is now refused, so the test would have passed although the bug remains |
| The expected failures of H19, NC4 and SE15 show what remains (75844b60, 7f175744, 1ec5c4a9) | Adequate. Each old case has a regular test, and each old expected failure passed when this review ran it on 3b583c92 |
| Five tests in `test_usage.py` share `check_refused_restore` | Stricter: each compares all of its tenant's keys. Another model confirmed that: two gain the comparison, and two compared only a prefix |

## Since 3b583c92

| Change | Verdict |
|---|---|
| Three tests in `last_txids.rs` expect an upper bound after a loss of usage, not the delete's txid, and the expected failure of WA53 is a regular test (deec2d85) | **Weaker.** The old tests were right: those answers were exact, and the fix gives that up for answers that are never too low. One new test requires `last_txid` to decrease after a repair in format 4. The bound is checked exactly in two, and within a range in one |
| The expected failure of DL35 is removed (d58c2b29) | As strict, with more cases, in `promotions/damage.rs`. Those do not run the real binary |
| One expected failure of SE15 is removed (c37b6e73) | As strict in `token_catalog.rs`, which also compares the listed events |
| `only_errors_of_the_tenants_limits_count_as_refusals` builds its errors with `exceeded_limit` (749b53c0) | Stricter: the message alone must not count |
| `store_of_release_0_1_refuses_claims_that_no_release_issued` is renamed (d157033e), and the test of damaged state runs has 7 cases (19c3f8da) | Stricter. Every old case remains |
| `starting_node_serves_the_admin_while_the_search_for_lost_segments_fails_or_is_slow` uses the admin token, not a tenant's, and no longer requires readiness (a0a0257b) | **Weaker.** The old test was right for HG97. The fix of SE24 refuses tenants until the search ends, which release 0.4 did not. Two expected failures of HG97 now have the tenant's case |
| `starting_node_accepts_no_token_before_a_slow_search_proves_a_loss` replaces `starting_node_stops_serving_once_a_slow_search_proves_a_loss` (a0a0257b) | Stricter. The old test required SE24's readiness |
| The expected failures of SE24, HG98 and WA67 are removed (a0a0257b, 0007ca28) | Each has a regular test in `tokens.rs`, on virtual time |
| The expected failure of WA63 steps the bucket's clock back (8b881d05) | Adequate for what remains. A regular test has the old case |
| `flipped_format_version_of_a_layer_is_named_as_corrupt` has a timeout (19c3f8da) | As strict |
| Shared setup moves into functions in `txid_range.rs`, `promotions/claims.rs` and `promotions/interference.rs` | As strict |
| The fixture `create_region` moves to `conftest.py` (5504e2ec), and `regions.py` gains parameters (fed0a026) | As strict. The defaults are the old values |
| `test_idle_cluster_stops_making_puts` is added (4537d096) | Adequate. A PUT that recurs within 6 s fails it, and the order of its readings cannot shorten the interval. Only the simulator's test notices a rarer one |
| The expected failure of SE22's repeats also has future and expired IDs, and counts each answer but a node's `throttled` as forwarded (aba795a6) | Stricter, and all three show the bug. But it infers the forwarding from the answers, so a fix that refuses those IDs on the node with another code must change the count |
| The expected failure of WA63 idles for twice the clock's step (529a9137), and a second one has a standby that missed an epoch (e8abdcc6) | As strict. The wait is a part of the trigger, and the check is unchanged. Both showed the bug in this review |
| The expected failure of HG120 is removed (e32b6b03) | **Weaker** in one respect: its successor builds the archives by hand, and does not run the real binary. It has two more cases, which must not be refused. The removed test passed on a5cc55a4, in one run |
| 1ade434c fixes a regression of `promote --force` | It has no test, as [WA3](bugs/WA3-restored-store-resolves-lost-time.md) says. The finder's script passed on a5cc55a4, in one run |
| c1b405e0 and the other commits through a5cc55a4 | They only add tests, or change imports and shared setup |

## Tests of release 0.4 that are gone

A comparison of the tests' names in Rust, Python and TypeScript found these 12 of the 1,681 at 63423c1d missing at 3b583c92, and no other. No test has become ignored.

| Test | Replacement | Verdict |
|---|---|---|
| `idle_cluster_makes_no_put` | `idle_cluster_makes_no_put_except_the_write_checks_of_standbys` and `test_idle_cluster_stops_making_puts` | The old test was wrong: a usage record and its checkpoint could follow its 5 s of sleep. The first is weaker by the standbys' checks (BP1), and runs in the simulator, for 100 s instead of 6. This review added the second, which waits for 6 s without any PUT of the real binary, and fails while a key with a time to live is due |
| `upload_of_a_usage_record_hides_an_older_copy_for_at_most_300_ms` | `upload_of_a_usage_record_does_not_hide_an_older_copy` | Stricter: the same 80 cases, without the wait of 301 ms that allowed DL6 |
| `start_waits_for_the_index_only_if_the_store_has_lost_its_checkpoints` | `start_waits_until_a_slow_listing_of_the_index_has_ended` | Stricter. Its third case required DL10, and is inverted. The other two need no test, since the wait no longer depends on the bucket's objects |
| `late_check_is_repeated_until_it_succeeds` | `loss_is_reported_before_the_start_although_listings_of_the_index_time_out` | Stricter: the same loss and delay, but the report precedes the start, and the delay never ends. The late check no longer exists |
| `sequencer_starts_although_listings_of_the_index_do_not_end` | `sequencer_serves_only_after_a_slow_listing_of_the_index` | Inverted. The old test was right for R2I2's availability, which the fix of DL10 gives up. The delay is 15 s instead of 600; the two unit tests above have 600 |
| `node_is_unready_while_neither_side_of_its_handshake_can_create_an_object` | `node_is_unready_while_its_handshake_can_neither_create_nor_delete_an_object` | As strict. The old setup required R2I3. The assertion is the same, after the spare objects are deleted |
| `node_joins_no_sequencer_until_one_of_two_full_buckets_has_space` | `node_without_deletions_joins_no_sequencer_until_one_of_two_full_buckets_has_space` | As strict, likewise. `only_nodes_of_the_original_join_while_neither_side_can_create_an_object` refuses the clone's node in the old setup |
| The expected failures of H19 and NC4 | Those for what remains, `request_id_that_leads_by_three_hours_commits_once_and_delays_no_deletion` and `recurring_error_of_the_bucket_clock_delays_expiry_once` | See above |
| `test_loss_of_indexed_segments_is_reported_while_listings_are_slow` (DL10), `test_no_write_is_acknowledged_just_after_removal_of_recent_segment` (L18), `test_node_joins_while_bucket_fails_puts` (R2I3) | The tests of the index's check above; `log_checks.rs`; `node_whose_puts_fail_joins_the_sequencer`, and an expected failure with failing deletions | Adequate. Those of DL10 and R2I3 passed on 3b583c92. That of L18 failed 7 of 7 runs, because it deletes a file, which the stand-in's listings do not notice, and the check now lists. With a DELETE request instead, it passed 12 of 12, and failed 4 of 4 on release 0.4 |

Of the regular tests that were added and removed between those commits, two were renamed or split. The others left with a reverted fix: one each of WA13, R3I4 and SE22, and three of N3K4.
The removed expected failures of WA35 and HG12 also passed on 3b583c92, in one run each.

## The independent history checker

The checker that was written for release 0.4 takes its model from the bucket's segments, and reports violations on this code unless it is adapted:

| Its assumption | Why it no longer holds | Replacement |
|---|---|---|
| Txids are consecutive within an epoch. No promise says so, though the documents of 0.4 named only restarts and takeovers as causes of gaps | [Sublanes](txid-ranges.md#sublanes) | Only a full sublane skips, to the same offset of the next second, and it widens by half at least. An independent model test wrote this rule |
| A stored event has its token's label | [SE15](bugs/SE15-admin-history-keeps-token-labels.md) | The model takes it from the catalog's entry in the log. Reviewed as strict: the label must still equal the request's and every listed event's. It does not check that the stored event lacks the label |
| A node that was not stopped within 45 s has reported its reads | It never held for a node on a copy, which commits nothing | Those nodes' reads do not count toward the lower bound. One run with a promotion had 267 billed reads, with a bound of 305 before and 233 after this change. Reviewed as right: docs/usage.md of release 0.4 exempts what a node served while nothing could be committed. Only the reads since a node's last start are exempt, and the upper bound is unchanged |
