# R2I1: the new standby takes over in step 2 of an upgrade

Status: fixed

- **Found by** an independent review of the fix of [H14](H14-partition-without-working-sequencer.md), on the running programs.
- **Symptom.** With two of three nodes upgraded, the release changed before step 3, and no node was ready for 3 to 6 s. From release 0.2, the old sequencer then took the epoch back.
- **Cause.** That fix lets new nodes find the new standby through its challenge. The challenge then counted them and their clients, and the old holder yielded as it does in a partition.
- **Fix.** Once a handshake shows that the holder has another protocol version, the standby's challenges count no nodes and no clients. The holder answers them while it has a node.
- **Cost.** During an upgrade, the old release keeps the epoch even if clients reach only the new nodes, until step 3.
- **Test.** `standby_leaves_the_epoch_to_another_release_that_has_fewer_nodes` in `crates/logkv-sequencer/tests/log/challenges.rs`.
