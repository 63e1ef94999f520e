# L9: a running node joins a restored copy

Status: fixed

**Found by** independent tests of the sequencer and of the operator's tools.

**Symptom.** A node that was paused during a restore in place, and missed the copy's first epoch, served the lost log's values as latest. If the copy lacked only a flush, running nodes joined it and never indexed again.

**Cause.** The node compared its highest txid with the first of the new epoch. A later epoch of the copy has assigned enough txids to pass, and a flush has no txid.

**Fix.** A sequencer names the link at which its epoch starts. The node follows the checksum chain from there back to the last epoch that it knew, and compares that epoch's end with the position and the
txid that it has seen. The claim's random ID shows that the segments are of the same writer. Heads, and the messages that carry a shard's manifest, now hold the position. If the chain has expired,
the node looks for a seal below its position instead. Refusing then would have stopped every node that was cut off for longer than a short retention.

The same mistake was in two more places: a node that reads the bucket without a sequencer made the same comparison, and what it had read that way was never compared with anything.

**Cost.** None for a handoff. One GET for each epoch that a node has missed, and one for each reading of the bucket that finds new segments.

**Limit.** If the chain has expired too, the node knows its position only as of its last heartbeat, at most a second before its last write. A copy by `backup` is also told apart by its secret (S4).

**Tests.** In `crates/logkv-sequencer/tests/log/bucket_mistakes.rs`: `node_that_misses_the_first_epochs_of_an_older_copy_does_not_follow_a_later_one`,
`node_detects_an_older_copy_that_lacks_only_a_flush` and `node_detects_the_loss_of_what_it_has_read_without_a_sequencer`.
