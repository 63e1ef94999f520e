# R2S5: a change that waited for its ID's time was applied to the name's next tenant

Status: fixed

- **Found by** an independent review of the fix of [D2R1](D2R1-leading-id-replaces-later-change.md), on the running programs.
- **Symptom.** A retention whose ID led by 4.5 s waited in the sequencer. The tenant was deleted meanwhile, and the next one lost its history.
- **Cause.** The sequencer measured an attempt's delay before its own waits, which a deletion does not queue behind.
- **Fix.** It measures the delay at the decision.
- **Test.** `change_that_waits_for_the_time_of_its_id_spares_the_next_tenant` in `crates/logkv-server/tests/isolation`.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
