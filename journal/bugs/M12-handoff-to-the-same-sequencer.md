# M12: `handoff` succeeded although no standby took over

Status: fixed

- **Found by** an independent test of the operator's tools.
- **Symptom.** The standby had lost the bucket. The holder claimed the next epoch itself, and the documented restart then stopped the only working sequencer.
- **Cause.** The holder of any later epoch answered the call with success.
- **Fix.** It reads the claim of the epoch that was to end, and fails if that has its own address.
- **Test.** `handoff_fails_if_the_same_sequencer_becomes_active_again`.
