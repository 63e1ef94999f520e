# WA61: `rebuild-index` exits with 0 and leaves a corrupt `snapshots/log/POSITION`

Status: fixed

- **Found by** an independent model test that damaged each kind of object, as a lead.
- **Symptom.** After one flipped bit in that object, `verify` failed both before and after a successful `rebuild-index`. Reads worked, but the store could not have survived a loss of `checkpoints/`.
- **Cause.** The command checked only `checkpoints/state/`. A sequencer read the intact terminator beside the object, and so wrote no new one before its next deletion of segments.
- **Fix.** A new sequencer also reads the object. If it is corrupt, the sequencer repeats the deletion, which replaces it. The command waits up to 15 s until such a checkpoint exists and all can be decoded.
  Otherwise it fails and asks for a handoff or a restart, which happens if it has used a running sequencer that has nothing to delete.
- **Rejected.** Writing the object in the command: a running sequencer deletes only the names that it knows, so one that it did not write would keep the prefixes of bulk deletes for ever.
- **Cost.** One GET in each epoch, after its first checkpoint is written. The command reads the state once more.
- **Test.** `successor_replaces_a_corrupt_checkpoint_of_the_last_deletion` in `crates/logkv-sequencer/tests/log/retention/repairs.rs`.
