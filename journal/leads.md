# Leads on release 0.3

Independent model tests, and the work on the fixes, left these leads. None has a script yet, and a confirmed one gets a file in [bugs/](bugs).

## Seen, but not repeated with a control

- On an overloaded machine, a handoff's predecessor once claimed the next epoch itself, and the upgrade tests saw unexpected takeovers.
- A handoff on a MinIO of four servers timed out about 20 s after one of them was killed.
- With 1.5 million live timers, the pass that removes stale timers delayed expiry by 4 s. This was not repeated after the fix of [R2E2](bugs/R2E2-timer-cleanup-delays-expiry.md).
- A node with a stalled cache disk had not exited 30 s after SIGTERM.
- At a `writes_per_s` limit, conditional writes get a smaller part of the quota than in release 0.2.
- During a restart of `logkv up`, the repeat of an applied write exits with 2 instead of 8.
- `warm_replica_never_waits_for_the_bucket_across_compactions` had 2 cache misses with the default sizes of the first windows.

## From reading

- A node with complete routes stays ready while another release's sequencer refuses it and nothing commits.
- The check of a virtual-hosted endpoint refuses a host name that does not start with the bucket's, such as a CNAME.
- More than 7 standbys, or a shared boot ID, may log a clock record every second.
- Only a warm replica can replace an indexer, so a long cold load may extend a stall.
- A node that stays cold forwards only to replicas, without a time limit.
- If the upload of a challenge's answer lands but reports a failure, the holder and the standby may disagree, which causes a takeover.
- Behind a proxy, a client of 0.3 gets no heartbeats from servers of 0.2, so a Rust replay with gaps of over 3 s may never finish.
- Behind a proxy, a Python replay that keeps receiving may hide a silent pipeline.
- No tool repairs a flipped version byte of a checkpoint.
- The values of one get or page, up to 4 MiB, have 10 s on a link of any rate. A node whose cache disk is stalled when it starts does not start.

## Not tested

Stopped monotonic clocks on real processes, colliding tenant hashes, Envoy, stream resets through nginx or TLS, an upgrade across several hosts, backups with
archived time chunks, and 500 nodes with a checked history.
