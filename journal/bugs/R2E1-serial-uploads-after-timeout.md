# R2E1: after one timeout, uploads stayed serial while each took 2 s

Status: fixed

- **Found by** an independent model test of the fix of [RX5](RX5-flush-fails-on-10-mbit-link.md), which caused it.
- **Symptom.** On a bucket with high latency and ample bandwidth, shards went unindexed for up to 63 s.
- **Cause.** Only an upload that took under 2 s raised the limit, so latency was taken for a slow link.
- **Fix.** The limit rises to what the link carries in twice the shortest upload of the last 20 s. It doubles in each round until the uploads take longer because they share the link.
- **First attempt.** Without a bound, that doubling ran a slow link into its next timeout. It now stays within three quarters of the longest timeout, or of the time after which a caller gave up.
- **Cost.** A link that stays saturated is probed again every 20 s, and can reach another timeout.
- **Test.** `uploads_are_concurrent_again_after_a_timeout_although_each_takes_seconds`.
