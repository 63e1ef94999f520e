# L13: a write committed after its repeat got `condition_failed`

Status: fixed

- **Found by** an independent model test of the sequencer.
- **Symptom.** A node held a lock's acquisition during a partition. The repeat failed its condition, the lock was released, and the first attempt then committed.
- **Cause.** Only accepted writes entered the table of request IDs.
- **Fix.** A failure that a later write can reverse, which is one of an absent key or of an add, enters the table too. It is also logged, and
  reported once that is committed. A version that was replaced never returns, so an ordinary compare-and-set needs neither. A node therefore
  passes `condition_failed` on after it has sent a write twice, instead of `outcome_unknown`.
- **Formats 1 and 2** have no record for it, so at first a takeover between the refusal and the delayed attempt forgot it. They now log it as an
  [embedded record](../embedded-records.md).
- **Cost.** Such a refusal takes a commit, and on an idle store a PUT. The same write with the same ID keeps failing, so a new try needs a new ID.
- **Test.** `attempt_whose_condition_holds_again_is_refused_by_every_later_sequencer` and `failed_condition_is_final_after_takeovers_in_formats_1_and_2`, in the log's tests.

**Later change.** Commit e1bcc0e3 ended the writing of formats 1 to 3, and removed `failed_condition_is_final_after_takeovers_in_formats_1_and_2`.
