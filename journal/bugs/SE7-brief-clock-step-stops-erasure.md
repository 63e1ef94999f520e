# SE7: a brief step of the bucket's clock stopped erasure, and status named no problem

Status: fixed, for up to 65,536 writes in the step

- **Found by** an independent model test of copies and clocks.
- **Symptom.** The cluster restarts while the bucket's clock leads by 1 h for some seconds. For that hour no segment is deleted, so a deleted tenant's values stay in the bucket beside a healthy status.
- **Cause.** A node without a sequencer has the bucket's time, and a client takes its request ID from that node. The sequencer admits the leading ID, and its segment was the only record of it until the commit clock had passed it.
- **Fix.** Once the retention has passed such a segment, the checkpoint keeps its leading IDs instead, and a repeat gets `request_id_expired`. That is the documented answer, since the write is older than the retention.
- **Cost.** Up to 1.2 MB in each checkpoint until the step's time has come, and 16 bytes of memory for each leading ID.
- **Rejected.** Refusing a leading ID that the sequencer's wall clock does not confirm would undo the fix of [H19](H19-large-forward-step.md). Keeping only the range of the IDs' times would refuse right IDs an hour later.
- **What remains.** Release 0.4 cannot read that field, and the field is bounded. In format 4, or beyond 65,536 such IDs, the segments stay as before. The status now reports that as a `clock` problem.
- **Tests.** `leading_request_id_delays_no_deletion_and_is_not_applied_again_at_its_time` and `status_reports_leading_request_ids_that_delay_the_deletion_in_format_4`.
  `test_brief_step_of_bucket_clock_does_not_stop_erasure_in_format_4` in `tests/known_issues` is an expected failure.

## Why the segment stays in format 4

This is an argument from the code of release 0.4, and no attempt was built. A store in format 4 may be rolled back at any time, and 0.4 must then not apply a repeat of the write when the ID's time comes. It has four ways to know an ID:

| Record | Why it cannot replace the segment |
|---|---|
| The request horizon | It refuses every earlier ID too, and so every write until the step's time |
| `RefuseRequest` | `find_refusal` ignores it for a write without a condition or an add, and answers the others with `condition_failed` |
| An entry in a later segment's header | An entry is a transaction, so the repeat would be acknowledged with another txid and commit time than the write's |
| The entry in its own segment's header | That is the segment, which is immutable and holds the values of its writes |

So that segment is erased in time only if the write is refused, which reopens H19, or if its repeat can be applied twice or answered wrongly.

The argument does not cover the later segments, which stay only because every reader of 0.4 expects a log without holes. Nor does it cover the bound of 65,536 IDs in format 5.
Without that bound, the 4 million IDs that H19 admits would add over 60 MB to each checkpoint, and refusing the IDs beyond it would reopen H19 at 2,200 writes per second for a step of 10 minutes. An object of their own is a new stored type, and was not built.

## Release 0.6

The case of format 4 and its expected failure are deleted with that write path. The bound remains, and `status_reports_leading_request_ids_that_exceed_the_checkpoint_and_delay_the_deletion` shows it with 66,000 writes.
