# N2C8: an undecided change was applied after a later call had succeeded

Status: fixed

- **Found by** an independent model test of the running programs.
- **Symptom.** An operator ended an undecided shortening by setting the current retention again, and got 200. After another takeover the shortening was applied.
  Changes also often got `request_id_expired` after a restart, although nobody had changed their setting.
- **Cause.** A process that started from a checkpoint counted every setting as changed at that checkpoint. It took a request for the current value for a repeat, and wrote no
  record, so a standby with older knowledge saw no change.
- **Fix.** The sequencer reads the headers from the request's time to that checkpoint, and so knows the real changes. It answers a repeat with success only if it has seen a record.
- **Rejected.** Logging the current value again would refuse other calls for a change that nobody made.
- **Limit.** If the ID is older than the store's retention, those headers have expired, and the answer is still `request_id_expired`.
- **Cost.** A GET for each segment of that time, at most a minute's, once. Other changes of the settings wait for it.
- **Test.** `restarted_sequencer_logs_a_change_whose_id_precedes_its_checkpoint` in the log's tests.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
