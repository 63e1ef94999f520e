# H14: the larger side of a partition stays down

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** Nodes that restarted during a partition never found the standby, so the side with most nodes committed nothing. While the bucket's deletions failed, partitioned sequencers deposed each other 23 times a minute.
- **Cause.** Standbys' addresses arrived only in a view. Deleting the challenge was the holder's only answer to it.
- **Fix.** A challenge has the standby's address, and a node that reaches no sequencer process reads it. If a deletion fails or takes 400 ms, the holder creates an answer instead, and the next challenge has the next index.
- **A mistake in the fix.** A standby of an earlier release stays at the first index, so it took over after one slow deletion. The upgrade tests showed that on a loaded machine. The holder now keeps deleting the first challenge.
- **Cost.** One LIST with each challenge, and a LIST and a GET with each search of such a node. While deletions fail in a partition, two small objects accumulate for each answer. The holder or its successor deletes them later.
- **Tests.** `crates/logkv-sequencer/tests/log/challenges.rs`.
