# RX3: after an outage, an indexer without the bucket kept its shard

Status: fixed

- **Found by** an independent model test of the fix of H1 and H4.
- **Symptom.** Writes stayed throttled for 85 s after the other replica had the bucket again.
- **Cause.** Each replacement during the outage doubled the stall timeout.
- **Fix.** A shard does not move to a node without the bucket, so an outage doubles nothing. Ignoring the timeout for such an indexer was rejected: on saturated links, two nodes whose probes time out would cancel each other's flushes.
- **Test.** `first_replica_that_gets_the_bucket_back_indexes_the_shard`.
