# CI5: limits were raised and tests deleted without a review

Status: fixed

- **Found by** an independent model review of the changes to tests in release 0.4. A model that wrote none of those changes made these.

| Change | Now |
|---|---|
| The leak check skipped `snapshots/usage/` (7c46a72c) | It skips only the archives that end an hour or that the retained log continues. The skip had hidden a leak; see below |
| 64 GETs for 512 missed chunks became 170 (911aac0d) | The old limit assumed one GET for each file, which [kept reads waiting](../download-queue.md) on slow links. The pieces take 134. The limit is 140, and no byte may be fetched twice |
| The fix of the undone handoff (53d6f13e) lost its test (cdf0a873) | That test passed without the fix, so it was rightly removed. `slow_handoff_is_not_undone_because_a_node_waited_at_the_predecessor` fails without it. It keeps the node from the successor until that has been active for 300 ms |
| `benchmarks/rolling-upgrade` lost its latency limits (ab264ac1) | It has the peak's again, with 500 ms for writes and 520 ms for their delivery. The peak's 250 ms was wrong: a handoff may delay writes by 500 ms, and six of them in 100 s exceed 1% of the time. One run from 0.4 at a load average of 54 met all but the gets' 5 ms, with 7.6 ms; its writes had a p99 of 251 ms. It has not run on a quiet machine |
| The reads of `log/backpressure.rs` lost their latency (473afeff) | Each test runs that way, and with the usual latency. There a write counts as delayed unless its commit time is within 50 ms, which is what 250 ms left beside the slowest upload. A limit on the whole latency would take a slow check of the log for backpressure |
| 14 HEADs for each PUT, and the sleep of 8 s | Restored with [DL6](DL6-writes-acknowledged-beyond-gap.md) |

## A late upload of a usage archive stayed

- **Cause.** The deletion of replaced archives lists from the last name that it has checked. An abandoned attempt of an upload that landed after the deletion stayed until the next term. It holds tenants' names and counts, but no key.
- **Fix.** Every 10 minutes, the listing returns to where it was two such intervals before. An attempt that lands even later still waits for the next term.
- **Cost.** Each name is listed again a few times. Listing all of them each time would cross every delete marker.
- **Test.** `usage_archive_that_lands_again_after_its_deletion_is_deleted_again`, which fails without the repetition.
