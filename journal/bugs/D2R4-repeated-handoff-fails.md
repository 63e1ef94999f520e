# D2R4: a repeated `handoff` failed although it had succeeded

Status: fixed

- **Found by** an independent test of the fix of [M12](M12-handoff-to-the-same-sequencer.md), and reproduced in virtual time.
- **Symptom.** After the role had gone to the standby and back, the repeat for the first epoch said that no standby took over.
- **Cause.** The sequencer compared only that epoch's claim with its own address.
- **Fix.** It also succeeds if another sequencer has held an epoch between that one and the log's previous end, and a standby is connected.
- **Test.** `repeated_handoff_succeeds_after_the_role_has_returned` in the log's tests.
