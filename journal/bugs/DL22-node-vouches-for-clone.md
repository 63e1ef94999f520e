# DL22: a node joined a clone's sequencer on another node's confirmation

Status: fixed

- **Found by** an independent model test of the fix of [R3I4](R3I4-node-without-bucket-cannot-join-restarted-sequencer.md), of which it was a regression.
- **Symptom.** The bucket was cloned, and the endpoint of the sequencer and of one running node then led to the clone. Another node still reached the original, but joined that sequencer. It committed manifests that it had uploaded to the original, and 17 of 24 gets were `data_corrupt` after a restart.
- **Cause.** Once any node of an earlier epoch had joined, the sequencer told the others that they need not read its claim. That assumed that a process's bucket never changes.
- **Fix.** That part of 000380fb is undone: each node reads the claim itself.
- **Rejected.** Relying on the other node only while the own read fails. The node would still serve a clone meanwhile, and every upload would need a new check.
- **Cost.** R3I4 is open again.
- **Test.** `node_does_not_join_the_sequencer_of_a_clone_that_another_node_has_confirmed` failed without the fix. It replaces R3I4's test of the undone behaviour.
