# WA21: conditions and adds of a name's next tenant were decided by the deleted one's keys

Status: fixed

- **Found by** the simulator, with seed 51 on a build between two fixes. It was not shown on the running programs.
- **Symptom.** Directly after a deletion at txid 132, the admin's transactions committed with conditions on versions of the deleted tenant, and an add continued its sum.
- **Cause.** From the trace and from reading: the node knew the deletion, and so wrote to the next incarnation, while its barrier had returned txid 130. The replica had just resumed and lacked the deletion, and answered from the old incarnation.
  A read forwarded for the admin names no incarnation. The sequencer saw no write of those keys after the snapshot, since a deletion names none.
- **Fix.** The sequencer rejects reads at a snapshot below the tenant's deletion, and the node reads again. That holds for nodes of 0.4 too, which naming the incarnation in the forwarded read would not.
- **Test.** `reads_from_before_a_deletion_decide_no_write_of_the_next_tenant` in the sequencer's log tests, which failed without the fix. A seed holds only for its build, so that one was not run with the fix.
