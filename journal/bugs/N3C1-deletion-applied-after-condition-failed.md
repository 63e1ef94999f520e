# N3C1: a deletion got a false `condition_failed`, and was applied afterwards

Status: fixed

- **Found by** an independent model test of the running programs.
- **Symptom.** After a restart of the sequencer, a deletion of a once deleted name was refused for a change that nobody had made. A delayed attempt with its ID later deleted the tenant.
- **Cause.** A process that starts from a checkpoint counts every setting as changed then, until a change of a setting loads the real times ([N2C8](N2C8-change-applied-after-later-success.md)). A deletion is a write, and loaded nothing.
- **Fix.** The sequencer finds the commit time of the last deletion's txid in the time index, which covers every valid request ID. Only a deletion that follows the ID refuses it.
- **Test.** `restarted_sequencer_refuses_a_deletion_only_if_another_follows_its_id` in the log's tests.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
