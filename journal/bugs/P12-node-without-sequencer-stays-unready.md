# P12: a node that starts without a sequencer stays unready

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A node that started while no sequencer ran stayed unready, although the bucket showed no new commit and a node that kept running was ready. The other items of P12 have their own files.
- **Cause.** Readiness required a replica of every shard, which only a sequencer's view names. Without one, a node loads the shard of a request itself.
- **Fix.** Such a node is ready once it has read the shards from the bucket, and while that shows no new commit. It reads nothing for a probe while it reaches a sequencer process, whose recovery needs the bucket's request rate.
- **Test.** `node_that_starts_without_a_sequencer_becomes_ready` in `crates/logkv-compute/tests/tokens.rs`.
