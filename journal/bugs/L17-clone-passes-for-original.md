# L17: a disk-level clone passes for its original

Status: fixed

**Verdict in release 0.4.** The operator now tells a move from a clone, by giving it the same cluster secret or another ([cluster-secret.md](../cluster-secret.md)). Between two full buckets that delete nothing, no process joins. `node_without_deletions_joins_no_sequencer_until_one_of_two_full_buckets_has_space` and `test_backup_accepts_tokens_of_its_original_only_with_its_cluster_secret` replace the expected failure.

The rest describes release 0.3.

The join of processes and the reuse of txids are fixed. The rest cannot be.

**Found by** an independent test of the operator's tools, with a clone that keeps modification times.

**Symptom.** The clone's nodes joined the original's sequencer, so a put to the clone overwrote the original's key. The clone's tokens worked on the original.

**Cause.** The clone has the same URL, bytes and modification times, and its newest claim names the original's sequencer. No read of the bucket tells the two apart.

**Fix.**

- In its first handshake, a process creates a random object, which the sequencer must find in its own bucket. If the process cannot create it, the sequencer creates the object.
- A token names the claim of the sequencer at its creation. The clone's sequencers create other claims, which the original lacks. `LOGKV_ACCEPTED_TOKEN_ISSUERS` admits such a token, since a snapshot may replace its original.

**Why the first attempt was withdrawn.** Two simulator scenarios failed with it. It changed the schedule, and with it the first placement.

- `partition_of_the_sequencer_moves_no_shard` showed a bug of its own. Across a one-way partition, nodes timed out and closed their connections. The sequencer took the closes for exits, and moved shards to the two nodes that it still had.
  Whether its successor undid exactly those moves depended on ties of the loads. A node now says that it leaves after a timeout, and the sequencer waits as it does for silent nodes.
- `planned_handoff_hardly_delays_a_request` also failed on some schedules without the attempt, and its failure did not recur with this version. A standby's two connections share one test. Its state is now often loaded when they open, so it also waits for the commit clock's origin before it accepts a handoff.

Three tests of the log failed too. Without the handshake's test, they failed with 8, 12 and 1 of 24 other seeds, so they were [replaced](Q8-tests-changed-with-the-fixes.md).

**Later fixes.** In format 3 a clone reuses no txid ([R2I7](R2I7-incremental-restore-reuses-txids.md)), and a running node does not join it ([N3O4](N3O4-running-node-joins-clone.md)).
A copy within the second of the store's creation had the original's times too. A token's creation now waits for the end of that second ([Q4](Q4-tests-avoid-failing-behavior.md)).

**What remains, and why no fix is possible.** In history A, an S3 server's disk moves to another machine, and new processes start on it. In history B the disk is cloned, and they start on the clone, from which the original is unreachable.
Every request has the same answer in both. A must accept the earlier tokens and clients, and B must refuse them. A clone that does reach its original could notice it, but that was not built:
a false alarm would lock every tenant out.

**Two full buckets.** If deleting a part of the sequencer's reserve frees nothing, neither side can create an object. The handshake used to pass then, and the clone's writes committed in the original once that had space.
Now such a node only reads: its writes are `throttled`, and its calls with an effect wait. It repeats the test every second, and then either writes or leaves. A standby does not join until the test passes.
Until either bucket has space, a clone's node still reads the original's log. Refusing it would also keep every new node from the latest reads of its own full bucket.

**Cost.** A process's first connection takes a PUT and a HEAD longer. A node reads one claim for the first token of each earlier epoch, and answers that token `unavailable` if neither it nor the sequencer can.

**Tests.** `crates/logkv-sequencer/tests/log/clones.rs`, and `token_of_a_clone_is_refused_by_its_original` in `crates/logkv-compute/tests/tokens.rs`.
If the handshake of two full buckets passes, the two tests of full buckets fail: the clone's write commits, and its sequencer becomes a standby.

Until release 0.4, the expected failure `test_clone_refuses_earlier_token_of_its_original` showed what was still open.
