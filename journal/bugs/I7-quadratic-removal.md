# I7: closing many watches stopped a node

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** Closing 500,000 watches of one key stopped the feed for 40 s.
- **Cause.** Each removal searched and shifted a vector.
- **Fix.** The subscribers of a topic are a B-tree, ordered by outbox as before.
- **Cost.** About 280 bytes for each watched topic, by estimate.
- **Tests.** `removing_many_watches_of_one_topic_is_not_quadratic` in `changes/dispatcher.rs`.
