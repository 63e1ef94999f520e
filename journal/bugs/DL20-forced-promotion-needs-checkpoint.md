# DL20: `promote --force` lost writes of a source whose newest checkpoint was corrupt

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** The command exited with 0 and reported no fence. The source had acknowledged 1 or 2 writes that the copy lacked.
- **Cause.** The search for the seals' slot started at the newest checkpoint. After its failure the log was copied unsealed, while uploads were in flight. Any failure of a listing did the same.
- **Fix.** The search starts at the copy's end, and needs only the names of the checkpoints. If it still fails, the final reading finds the end with GETs, seals it, and reads the rest.
- **Why those seals are not reported as a fence.** Only listings show that the free slot is not that of a lost or expired segment. So the run marks a possible loss and asks for a repeat.
  It writes no seal in a slot whose segment is known to be lost.
- **Rejected.** Waiting for the lease after the claim: an upload in flight may land at any later time.
- **Cost.** Without listings, a seal may land in the slot of a lost or expired segment, and the uncopied segments are downloaded twice.
- **Tests.** `outage_loses_no_write_with_corrupt_checkpoints` and the rows without reads or listings, in `promotions/completeness.rs`.
