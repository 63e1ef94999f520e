# RX2: a shard stayed on two of three nodes that had lost the bucket

Status: fixed

- **Found by** an independent model test of the fix of H1.
- **Symptom.** A third of the writes were throttled without end, beside a healthy node.
- **Cause.** The first fix moved no shard while most nodes lacked the bucket, on the guess that the bucket itself had failed.
- **Fix.** That exception is gone. The cost is that a few healthy nodes can get many shards until the others recover.
- **Test.** `one_node_with_the_bucket_indexes_every_shard`.
