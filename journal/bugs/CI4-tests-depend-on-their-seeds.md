# CI4: tests passed only for their seeds

Status: fixed in the tests

- **Found by** the work on [CI's duration](../ci-duration.md), where one more request in a standby's start failed three tests.
- **Method.** A temporary patch added a multiple of 1,000 to every seed of `Store::new`.

| Test | Other seeds that failed | Cause | Change | Afterwards |
|---|---|---|---|---|
| `restart_of_everything_reads_only_the_recent_headers` | 7 of 85, with up to 2.07 s | Its 2 s bounded a sum of random latencies | The restarted sequencer's PUTs take 150 ms and its reads 100 ms, so the same limit counts the requests in sequence. It takes 1.8 s | 0 of 200 |
| `shared_boot_id_with_a_higher_uptime_moves_no_clock` | 13 of 200 | An age omits a downtime that no monotonic clock has measured, as documented. The test assumed one of at most 3 s | The limit is the measured time until the next commit, about 3.1 s | 0 of 200 |
| `claimant_that_seals_expired_slots_stops_no_node_of_the_older_epoch` | 14 of 116 | Its two takeovers can outlast its retention of 5 s, which also limits the age of a request ID | A write of its load may fail once it is older than that | 0 of 200 |
| `upload_that_lands_again_after_a_rollback_does_not_hide_it` | 31 of 200 | A usage record's segment could follow the two that its setup needs | It starts just after such a record | 0 of 200 |
| `late_checkpoint_does_not_hide_that_of_the_last_deletion` | 0 of 200 | It counted deleted objects, and compares names since 91e0889b | None | |
| `writes_resume_within_two_seconds_of_a_failure` | 0 of 12 sets of 100 seeds | The median after a pause was 1,153 to 1,174 ms, against 1,200 | None | |

## Seeds that stopped failing

| Seed | Cause |
|---|---|
| 195 with `--copies` | [WA4](WA4-early-expiry-after-takeover.md) |
| 9 with `--rollouts` | [HG13](HG13-stopping-node-releases-last-warm-replica.md) |
| 135 of the index's model test | The test; see [WA5](WA5-billed-size-is-sampled.md) |
| 4100098 | [SE7](SE7-brief-clock-step-stops-erasure.md). It was repeated at 87c528f. Every shard was indexed and the boundary had passed the segment, but the checkpoint still required one from the 16 s in which all clocks led by an hour. Only a leading request ID has that effect |
