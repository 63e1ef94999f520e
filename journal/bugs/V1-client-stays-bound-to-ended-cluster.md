# V1: a client's old pipelines keep it bound to a cluster that has ended

Status: open

- **Found by** seed 811 of `logkv-simulator --restores` at e4037ac5. It has not been shown on real processes, and needs no restore.
- **Symptom.** For the 60 s of the check, each status call of a Rust client failed with `unavailable: the client has used another cluster`, while its reads and writes succeeded.
- **Cause, from the log and the code.** The client opened pipelines to two nodes that had not met a sequencer. It learned the claim of epoch 7 from a third, which died before it met epoch 8, so the others' first epoch was 8.
  A client moves to another cluster only when no other node is available, and the old pipelines kept both available.
- **Suggested fix.** Reopen a pipeline that was accepted without a claim when the client's claim changes. The Python client has the same rule.
