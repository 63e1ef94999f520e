# H4: a flush that took over 20 s never completed

Status: fixed

- **Found by** independent model tests of the index and of slow links.
- **Symptom.** After 30 s of index lag on a link of 100 Mbit/s, a shard was never indexed again.
- **Cause.** The sequencer replaced an indexer 20 s after its assignment if the tail was that old, even if it was committing flushes, and the next
  generation began from nothing. A flush also started all of its uploads at once, and hedged each, so they timed out together.
- **Fix.** A flush counts as progress, and each replacement doubles the timeout until the tail is young again. Balancing does not move such a shard.
  A flush's uploads have a transfer window, and an upload of a layer above 1 MiB is not hedged.
- **Failed attempt.** With the longer timeouts alone, the node uploaded 1,511 MB for a tail of 180 MB and still completed nothing.
- **Rejected.** Smaller flushes alone do not help, since all of a node's shards share its link.
- **Cost.** The uploads of a replaced indexer are still lost, which can triple the time of the flush (an estimate). A stalled upload of a
  large layer is repeated only after its timeout.
- **Later.** At 10 or 20 Mbit/s a flush needed a second fix ([RX5](RX5-flush-fails-on-10-mbit-link.md)).
- **Tests.** `flush_that_takes_longer_than_the_stall_timeout_commits` and `slow_flush_uploads_each_layer_once_and_few_at_a_time`.
