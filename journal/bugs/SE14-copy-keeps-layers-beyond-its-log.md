# SE14: a cluster on an interrupted backup never erased deleted values

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** An incremental backup was killed after it had copied layers, but not the log. A cluster on that backup kept a deleted value in 3 objects for 7 retentions, with a healthy status.
- **Cause.** The layers had generations that the copied log never granted, and the collector deleted only those of ended generations. A forced promotion, a paused run and another tool's copy leave the same.
  Once the store had granted such a generation itself, but to another shard, neither the collector nor that shard's audit deleted the layer while it lasted.
- **Fix.** The collector also deletes *foreign* objects: those whose generation belongs to another shard, and those whose generation is not granted in a state that it reads after its listing, from a sequencer that has confirmed its leadership.
  A writer uploads only after its grant is committed, so no writer of this log has created such an object, and none will choose its nonce.
- **Rejected.** Copying the log before the layers repairs no existing backup, and the source replaces the layers meanwhile. Granting the missing generations at the opening needs a listing of all layers, and misses late uploads.
  [DL4](DL4-through-drops-settings.md) had rejected this deletion, because a manifest beyond the log proves lost segments. But every starting sequencer checks the manifests before a collector can run, and the collector already deleted those of ended generations.
  `--through` still ends the discarded generations, which a cluster of release 0.4 needs.
- **Cost.** Two calls to the sequencer for each listing that has a generation later than the start of its pass.
- **Tests.** `collector_deletes_copied_layers_of_generations_that_the_log_has_not_granted`, and for its safety `collector_keeps_the_layers_of_generations_that_are_granted_during_its_pass`.
