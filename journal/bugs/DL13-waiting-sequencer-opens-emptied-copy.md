# DL13: a waiting sequencer started a second store in an emptied copy

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** The standby's root was emptied for a new copy, as a follower's error demands. Its waiting sequencer created an empty store there. With only `copy/` deleted, it opened the copy
  without a fence, and both regions acknowledged writes.
- **Cause.** `wait_for_promotion` took the absence of a record for the end of the wait.
- **Fix.** A sequencer that has seen a continuous copy, or has started on a fenced bucket, waits for a record `Opened`.
- **Cost.** To create a new store in such a root, restart the sequencer. [DL16](DL16-waiting-sequencer-trusts-old-record.md) covers one that *starts* on a root without records.
- **Test.** `sequencer_that_waits_for_a_promotion_does_not_open_an_emptied_root`.
