# Leads

Independent model tests, and the work on the fixes, left these leads. None has a script yet, and a confirmed one gets a file in [bugs/](bugs).

## Since the fixes of release 0.5

- At a load average of 350, one planned move failed before the fence with "another `logkv backup` has taken over the destination", when its paused follower resumed.
- `--rollouts` seed 23000133 fails on 7f54620e: in a store's first second, a plan moves a shard whose first flush no node has reported ([CI3](bugs/CI3-split-before-a-report-drops-warm-replicas.md)). It was not tried on the real programs.
- `test_watch_beyond_the_limit_of_a_connection_names_the_remedy` hit its timeout of 3 s once on an overloaded machine, without a kept output. 18 more runs passed.
- If a cluster starts on an interrupted backup of 0.4 that ends with a terminal claim, it reports itself fenced and `promote` refuses (seen once).
- After a lossless `promote --force` during which GETs of `epochs/` fail, the old bucket cannot become a copy.
- On a shared link of 300 kB/s that a follower saturated, a planned move once failed before its takeover, since the source had replaced the checkpoint that it was reading. Nothing was fenced.
- If an interrupted backup of 0.4 ends on a terminal claim, even `promote --force` refuses it. Restoring it works. From reading, a failed `--through` on a backup of 0.4 makes a later planned move wait for a new base.
- `test_deletion_at_the_txid_keeps_its_event_and_later_generations_end` once found generation 5 in a promoted copy. Its pattern also matched the usage archive of epoch 5, which is corrected, but that cause is not confirmed.
- From reading: a term's second damage of the usage does not get the 30 s of its first.
- One of five random sequences of operators' commands left a cluster of 0.4 and 0.5 unready after `promote --through --force`. It did not repeat.
- During overlapping clock faults and takeovers, one get at `as_of_time=-100ms` got `invalid_argument`, and seven calls had unexpected errors. The three examined were settings with request IDs 4 s ahead.
- With a tail above its cache, a restart of all nodes took 332,000 GETs and 54 s.
- At a load average of 360, six cluster tests failed through lost leases, timeouts, or a handoff that a slow processor had caused. At 430 to 570, 32 failed. One had an outdated limit, and the others that were examined had timed out.
- Expiry was 45 to 68 s late in runs with downtime, frozen hosts or promotions. That fits the documented allowance, but was not traced. Twelve takeovers between hosts made it 4 to 5 s late, against 1.9 s before the fix of [WA35](bugs/WA35-early-expiry-after-stopped-clocks.md).
- During a rolling upgrade, a node of 0.4 whose clock lagged by 0.4 s made 7 of 10 sequential changes of a setting fail with 412, if their IDs came from its `logkv-time-us`. That is the cost of the fix of [WA13](bugs/WA13-delayed-change-without-settings-version.md).
- From reading: a running node misses a revocation that is committed and then lost from the bucket while the node has no sequencer.
- A tenant without `reads_per_s` can have about 2 MiB of failed conditions logged each second, which are not billed.
- The first uses of tokens of 0.3 once got 503 while the sequencer and the bucket were down. That did not repeat.
- Beside sequencers of 0.4, 4 of 19 refused handoffs had an event. After a restart of the standby, a handoff sometimes gets 504, without an event.
- From reading: a repeat on a promoted copy can say that the source is not fenced although it is.
- With its default `max_fails`, nginx seemed to prolong its 502s after an outage. `max_fails=0` passed.
- From reading: the 15 s for which `rebuild-index` waits for `snapshots/log/` may end before a long deletion.
- Against servers of 0.1 to 0.3, `restore` repeated the unimplemented `FenceBulkWrites` for 44 s, and exited with 7.
- No test has reached over 128 closed windows in a shard of the real programs.
- From reading: a planned promotion whose source is a backup that has never started marks no lost times.
- In one of about 270 trials of [DL18](bugs/DL18-writes-acknowledged-after-loss-in-handoff.md)'s recipe, before its fix, 128 writes were acknowledged and the store then refused to recover. Virtual time did not show that.
- On a link that barely carries the log, a follower stored no base for over 110 s in release 0.4. That was not repeated since.
- `test_status_call_that_overlaps_the_fence_is_unavailable` failed once at a load average of 60, without a kept output. 64 more runs passed.
- With 256 shards, a node that starts without a sequencer makes 331 requests under `index/`, against 1 in release 0.4, and its search restarts after any error ([HG97](bugs/HG97-index-check-blocks-starting-node.md)).
- With 20 nodes, a flood of puts over the quota failed 1 of 200 deletes, in one run.
- Traefik rewrites the key `a//b`.
- The TypeScript client's `getTenantLimits` reports `UnavailableError` for a limit above 2^53.
- `restore` downloads the values of deleted keys twice.
- Two tests of `test_client_processes.py` fail on Python 3.15.
- Over a link with a queue of 3 s, a planned move failed twice with "checkpoint does not exist".
- With a corrupt record in the source and a retention of 3 s, `promote --force` failed after the fence.
- A token that is issued after a lost deletion of its tenant gets 503 until the deletion is repeated.
- While the second stripe is down, `promote --force` sends no fence.
- A restarted follower whose wall clock lags understates its lag.
- An epoch whose offset is near the end of its block adds two gaps every 10 s.
- With a retention of 3 s, a tenant's deletion just after a restart of all sequencers gets `request_id_expired`.
- [WA63](bugs/WA63-store-time-steps-back-at-handoff.md) was not tried across a promotion between buckets whose clocks differ.

## Since format 4

- `faults/mixed.toml` at multiple 0.25 failed gets after 15 s in one of four runs, on both 70adfe1 and 87c528f. At multiple 1, both runs of the new code had `unavailable` failures, and neither of 70adfe1 did.
- In one pair of runs of `faults/handoff.toml`, three handoffs took about 200 ms longer on 6527168 than on 70adfe1, with more steal. Two pairs at a small load did not repeat that.
- In `cold_restart.toml`, with 500 nodes on 32 cores, 99% of the watches catch up in 20 s, on 70adfe1 and 6527168 alike. [cold-restart.md](cold-restart.md#after-release-03) has what is known.
- At load averages of 300 to 500, writes of several tests and of `faults/zone_loss.toml` found no sequencer for 10 s. Release 0.3 was not tried under that load.
- A corrupt or missing state run fails reads and `backup` until `rebuild-index`, although the image and the deltas hold the same data.

## The disk path and the placement

- Keys-only scans, and the counts of small tenants, read the inline values of state runs.
- After a stalled disk resumed, the get p99 reached 10 s in one run of `benchmarks/zones`.
- A cold indexer starts no image, and images queue behind state runs, so a long load may delay erasure.
- With 1,002 nodes and 4,096 shards, a placement pass holds the commit lock for 10 to 35 ms, and up to 270 ms.
- No test covers held cold reads, the withdrawal of a stalled disk's replicas, caches on FUSE, or a takeover that is slow enough to be handed back.
- `benchmarks/zones` counts false HTTP failures in `replace-nodes`, since that client knows only the old nodes.

## Seen in release 0.3, but not repeated with a control

- On an overloaded machine, a handoff's predecessor once claimed the next epoch itself, and the upgrade tests saw unexpected takeovers.
- A handoff on a MinIO of four servers timed out about 20 s after one of them was killed.
- With 1.5 million live timers, the pass that removes stale timers delayed expiry by 4 s. This was not repeated after the fix of [R2E2](bugs/R2E2-timer-cleanup-delays-expiry.md).
- A node with a stalled cache disk had not exited 30 s after SIGTERM.
- At a `writes_per_s` limit, conditional writes get a smaller part of the quota than in release 0.2.
- `warm_replica_never_waits_for_the_bucket_across_compactions` had 2 cache misses with the default sizes of the first windows.
- A time chunk beyond the end of the log, after a copy was completed by hand, may resolve times to the original's txids.
- `import` at 1.6 Mbit/s exited with 8 once, and then resumed.
- A latency test of the log is close to its limit: `writes_resume_within_two_seconds…` (1,162 of 1,200 ms).
- `short_step_changes_no_commit_time…` once failed with `request_id_expired`. A client may adopt a starting node's wall clock.
- In one of six runs of N3C7's expected failure, the resumed node refused connections, so it had probably exited. Its log was not kept, and 48 more runs without the fix showed no exit.
- Behind nginx at 8 Mbit/s, a Python put of 1 MB always timed out during a replay.

## From reading

- Dead ranges measure their age in txids, so those before a gap are joined early, which may slow scans of the past ([D4R1](bugs/D4R1-export-progress-counts-skipped-txids.md)).
- A starting node whose wall clock leads may defeat the deletion check of R2S1. A `create_token` that overlaps a deletion may show its label to the name's next tenant.
- The admin's large batches take no turns, and a batch that yields keeps an earlier routing table.
- Repeated rollbacks of a store in format 1 may add its clock steps twice, and delay erasure.
- A write that waits for hanging uploads may get `outcome_unknown` instead of `throttled`.
- The check of a virtual-hosted endpoint refuses a host name that does not start with the bucket's, such as a CNAME.
- More than 7 standbys, or a shared boot ID, may log a clock record every second.
- Only a warm replica can replace an indexer, so a long cold load may extend a stall.
- A node that stays cold forwards only to replicas, without a time limit.
- If the upload of a challenge's answer lands but reports a failure, the holder and the standby may disagree, which causes a takeover.
- Behind a proxy, a client of 0.3 gets no heartbeats from servers of 0.2, so a Rust replay with gaps of over 3 s may never finish.
- The values of one get or page, up to 4 MiB, have 10 s on a link of any rate.

## Not tested

Colliding tenant hashes, Envoy, stream resets through nginx or TLS, an upgrade across several hosts,
and 500 nodes with a checked history.

## Release 0.6

- On 067ce9b6, one seed of `requested_handoff_and_sigterm_fail_no_request` answered a conditional write with `outcome_unknown` that wraps `condition_failed`, just after two planned handoffs within 125 ms. That answer is
  allowed, but a planned handoff should not need it. From reading, the Rust client reports any refusal so once an earlier attempt was undecided; why one was is not traced. On d299a65c the test and 100 further seeds pass, without a change that explains it.
- With a load average of 250 to 480 on 32 cores, about 20 tests of real processes failed by timeouts or by expired request IDs. They passed at about 100.
