# DL16: a waiting sequencer obeyed the record of an earlier promotion

Status: fixed, except for a sequencer that starts on a partly emptied root

- **Found by** an independent model test of the fix of DL13, on the running programs.
- **Symptom.** After a move and the move back, the standby's root was emptied in the order of its listing. Its waiting sequencer became active without a fence, and both regions acknowledged writes.
- **Cause.** Records sort newest first, so the record `Opened` of the first move was the newest for a moment. `wait_for_promotion` accepted any such record.
- **Fix.** A store becomes a copy only after a terminal claim. So a record `Opened` is outdated if a terminal claim and later claims follow its epoch, or if the root has no claim.
- **Rejected.** Remembering the copy's ID or index: a new copy in the emptied root has another ID, and starts at index 0.
- **Cost.** One listing of the claims after a promotion. As in DL13, a sequencer that *starts* on a partly emptied root cannot tell it from a store.
- **Test.** `sequencer_that_waits_for_a_promotion_ignores_the_record_of_an_earlier_one`.
  `test_sequencer_that_starts_on_copy_without_records_does_not_open_it` in `tests/known_issues` is an expected failure.
