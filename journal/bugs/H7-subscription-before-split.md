# H7: a split left a new shard without a replica

Status: fixed

- **Found by** an independent model test of the sequencer's threads.
- **Symptom.** A new shard stayed unreadable until its nodes restarted.
- **Cause.** Nodes got the view before the feed knew the new shards. The feed answered a subscription to an unknown shard with `End`, which is final.
- **Fix.** Shard IDs increase, so the feed tells a future shard from an ended one, and waits for it. This also covers a node that reads a split from
  the bucket before its commit. Publishing the feed first would have broken the order of settings and commit marks.
- **Test.** `subscription_that_precedes_its_split_gets_the_new_shard`.
