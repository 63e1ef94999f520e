# P1: the cache's queues refused conditional writes

Status: fixed

- **Found by** an independent test of the clients and interfaces.
- **Symptom.** A transaction with 999 conditions on uncached keys was `throttled` on an idle node.
- **Cause.** Its keys were read as ordinary gets, which the queues may refuse.
- **Fix.** Such a read is marked, also when it is forwarded, and waits in the node's own queue.
- **Tests.** `queue_of_bucket_reads_does_not_refuse_conditions` in `crates/logkv-server/tests/isolation`.
