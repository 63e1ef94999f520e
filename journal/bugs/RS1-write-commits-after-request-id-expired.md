# RS1: a write committed after `request_id_expired` and a history that lacked it

Status: fixed

- **Found by** an independent review of [NK5](NK5-import-commits-twice.md)'s fix, on the unchanged programs. Release 0.2 has it too.
- **Symptom.** An attempt was accepted just before its ID expired, and its upload took 6 s. The repeat got `request_id_expired` at once, the history was
  empty, and the caller used a new ID. An add was applied twice, and `import` committed a transaction twice.
- **Cause.** The sequencer judged the ID by its clock, and answered while an accepted attempt was uncommitted.
- **Fix.** Only the committed horizon expires an ID, and the answer waits until everything accepted is committed. If only the clock has expired the ID, the
  sequencer cuts a segment, which moves that horizon, and looks the ID up again. A deposed sequencer cannot commit that segment.
- **Rejected.** Only delaying the answer: a longer retention in an uncommitted segment makes the ID valid again for a delayed attempt.
- **Cost.** `request_id_expired` takes up to two commits and 100 ms, and on an idle store a PUT. Across a takeover it becomes `outcome_unknown`.
- **Tests.** `expiry_of_a_request_id_is_reported_after_the_commit_of_its_accepted_attempt` and
  `request_id_is_not_reported_as_expired_while_a_longer_retention_is_being_committed` in the log's tests.
