# N3O9: a paused `backup` wrote into a copy that had been started

Status: fixed

- **Found by** an independent model test of the operator's tools. It is [N2O5](N2O5-repeated-backup-overwrites-completed-copy.md) with a pause.
- **Symptom.** A continued run was paused. An operator completed the earlier run's copy by hand and started a cluster on it. The run resumed and added the source's later epochs, and the copy served nothing after its next restart.
- **Cause.** A run looked for `backup-complete` only between rounds, and skipped every name that existed, including the copy's own claim and seals. It also stored manifests and time chunks before the segments that they describe.
- **Fix.** No check can precede a write closely enough, so the order makes each late write harmless.
  1. A continued run creates the missing claims one at a time and compares them. The copy's first claim stops it.
  2. Segments follow. They lie in epochs that the copy's sequencer seals, so they are part of its log or ignored. A seal stops the run.
  3. Manifests and time chunks follow another check of `backup-complete`. A copy that is completed after it holds every segment that they describe.
- **Rejected.** Comparing claims and segments alone leaves manifests beyond the copy's log, which stop its next sequencer, and time chunks that name the source's txids. Deleting `store` while a run continues would move the race to that deletion.
- **Limit.** If the copy's first sequencer ends between its seals and its first commit, segments that a run adds beyond the seal look like a loss. The copy has then acknowledged nothing, and recovery names the seal's slot.
- **Cost.** A continued run takes a GET and a PUT in sequence for each claim that the copy lacks, and can need one more round if a time chunk expires while it copies segments. Layers and segments of a resumed run can remain in the copy, unreferenced.
- **Test.** `paused_backup_adds_no_epoch_and_no_manifest_to_a_started_copy` in the index tests. No test covers the order of the time chunks.
