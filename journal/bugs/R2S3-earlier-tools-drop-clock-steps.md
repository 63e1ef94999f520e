# R2S3: an earlier release's `backup` or `rebuild-index` drops the clock steps of format 1

Status: fixed

- **Found by** an independent review of the fix of [L20](L20-small-steps.md), on the running programs.
- **Symptom.** After five steps of 14 s and release 0.2's `backup`, history of the copy expired after 43 of 90 s.
- **Cause.** The earlier release writes a checkpoint without the [embedded record](../embedded-records.md). The next sequencer then infers the steps, and misses short ones beyond its margin.
- **Fix.** Every release keeps an unexpired revocation, and replaces its expiry when the ID is revoked again. So in format 1 the sequencer revokes the ID `clock-steps` until 2200-01-01 plus the sum of
  the unexpired steps, to the nearest second. A successor without a record adds that sum as one step at the end of the log.
- **Rejected.** A search of the retained headers for the newest record has no bound. A distant expiry on the embedded records would keep every one of them in the earlier release's checkpoints.
- **Cost.** After a rollback or such a tool, a long step counts both as inferred and in the sum, and all history so far expires later by the sum.
- **Test.** `small_steps_in_format_1_add_no_age_after_an_earlier_release_drops_their_record` in `crates/logkv-sequencer/tests/log/earlier_formats.rs`. Without the fix, history expired after 71 of 120 s.
  `failed_condition_is_final_after_takeovers_in_formats_1_and_2` required that no revocation remains, and now excepts this ID.

**Later change.** Commit e1bcc0e3 ended the writing of formats 1 to 3, and removed both tests. `step_sum_that_release_0_3_stored_as_a_revocation_is_no_age` tests the reading of that sum.
