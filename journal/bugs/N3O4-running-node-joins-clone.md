# N3O4: a running node joins a clone's sequencer at a known address

Status: fixed

- **Found by** an independent model test of the fix of [L17](L17-clone-passes-for-original.md), on the running programs.
- **Symptom.** A node of the original acknowledged a write that committed only in the clone, and `verify` then failed on both.
- **Cause.** A node tested only its first sequencer's bucket, and trusted any epoch that followed the claim which it knew. The clone has that claim too.
- **Fix.** A sequencer says whether it has reached its predecessor, or is that process. For any other new epoch, the node looks for the claim in its own bucket. If that lacks it, the address must pass the handshake's test again.
- **Cost.** After a restart of all sequencers, a running node reads the new claim before it sends its writes, unless its search for the sequencer has read it. A node that cannot read the bucket then does not join.
- **Test.** `running_node_does_not_join_the_sequencer_of_a_clone_at_a_known_address` in `crates/logkv-sequencer/tests/log/clones.rs`.
