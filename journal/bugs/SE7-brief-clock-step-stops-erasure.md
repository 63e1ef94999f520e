# SE7: a brief step of the bucket's clock stopped erasure, and status named no problem

Status: fixed in format 5, for up to 65,536 writes in the step

- **Found by** an independent model test of copies and clocks.
- **Symptom.** The cluster restarts while the bucket's clock leads by 1 h for some seconds. For that hour no segment is deleted, so a deleted tenant's values stay in the bucket beside a healthy status.
- **Cause.** A node without a sequencer has the bucket's time, and a client takes its request ID from that node. The sequencer admits the leading ID, and its segment was the only record of it until the commit clock had passed it.
- **Fix.** Once the retention has passed such a segment, the checkpoint keeps its leading IDs instead, and a repeat gets `request_id_expired`. That is the documented answer, since the write is older than the retention.
- **Cost.** Up to 1.2 MB in each checkpoint until the step's time has come, and 16 bytes of memory for each leading ID.
- **Rejected.** Refusing a leading ID that the sequencer's wall clock does not confirm would undo the fix of [H19](H19-large-forward-step.md). Keeping only the range of the IDs' times would refuse right IDs an hour later.
- **What remains.** Release 0.4 cannot read that field, and the field is bounded. In format 4, or beyond 65,536 such IDs, the segments stay as before. The status now reports that as a `clock` problem.
- **Tests.** `leading_request_id_delays_no_deletion_and_is_not_applied_again_at_its_time` and `status_reports_leading_request_ids_that_delay_the_deletion_in_format_4`.
  `test_brief_step_of_bucket_clock_does_not_stop_erasure_in_format_4` in `tests/known_issues` is an expected failure.
