# H1: a stalled indexer got its shard back at once

Status: fixed

- **Found by** independent model tests of the index and of recorded histories.
- **Symptom.** One node without the bucket stopped a shard's writes for as long as that lasted.
- **Cause.** The sequencer replaced the indexer after 20 s, and 100 ms later balanced the numbers of indexed shards by giving it one back.
- **Fix.** A node whose upload or manifest read takes 5 s probes the bucket until a probe succeeds, and reports that. It indexes nothing meanwhile,
  and `status` names it. If no replica of a shard has the bucket, the shard moves. For stalls that the probe does not
  show, the sequencer prefers other nodes for 10 minutes.
- **Rejected.** A memory of stalls alone cannot tell when the fault has ended: it either retries with real shards, or reports a healthy node. Taking
  every replica from a node whose probe fails would move shards whenever the bucket throttles.
- **Cost.** After a stall, the indexers can stay uneven for 10 minutes. The bucket gains one empty object, `index/probe`.
- **Tests.** `node_that_cannot_upload_indexes_nothing_until_it_can` and `stalled_indexer_with_a_working_bucket_gets_no_shard_back`.
