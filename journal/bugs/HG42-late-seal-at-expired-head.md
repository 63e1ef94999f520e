# HG42: a late seal in an expired slot passed for another history

Status: fixed

- **Found by** a model review of the code, as a lead.
- **Symptom.** If a paused claimant had sealed the expired slot of a copy's last segment, `has_prefix` denied that the source continued the copy, so `backup` and `promote` would blame another history or a lost segment.
  A paused sequencer with that head resumed in a test, so that case was not confirmed.
- **Cause.** `verify_head` asked whether a missing segment had expired, but took a seal for a corrupt segment.
- **Fix.** It treats a seal like a missing segment.
- **Test.** `late_seal_in_an_expired_slot_does_not_end_the_log_of_a_copy`.
