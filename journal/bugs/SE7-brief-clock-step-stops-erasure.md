# SE7: a brief step of the bucket's clock stops erasure, and status names no problem

Status: open

- **Found by** an independent model test of copies and clocks.
- **Symptom.** The cluster restarts while the bucket's clock leads by 1 h for some seconds. For that hour no segment is deleted, so a deleted tenant's values stay in the bucket beside a healthy status.
- **Cause.** From reading: a node without a sequencer has the bucket's time, and a client takes its request ID from that node. The sequencer admits the leading ID, and `Checkpoint::get_deletion_end` stays at its segment until the commit clock has passed it.
- **Test.** `test_brief_step_of_bucket_clock_does_not_stop_erasure_silently` in `tests/known_issues`, an expected failure. It creates the leading ID itself.
