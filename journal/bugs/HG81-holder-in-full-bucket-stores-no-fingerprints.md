# HG81: a holder that started in a full bucket stored no fingerprints

Status: fixed

- **Found by** reading, and then shown on the running programs.
- **Symptom.** After such a holder had died, a sequencer with another secret claimed the next epoch, as before the fix of [BP2](BP2-refused-processes-are-not-reported.md). No node could join it, and it spent the reserve.
- **Cause.** The fingerprints shared the rule of the spare objects, and waited until the bucket was no longer full.
- **Fix.** They use the reserve, as the claim does. The spare objects still wait.
- **Cost.** One object of a few bytes for each epoch in a full bucket. The deletion of the predecessor's objects follows it, and had waited too.
- **Test.** `standby_with_another_secret_does_not_replace_a_holder_that_started_in_a_full_bucket` in `crates/logkv-sequencer/tests/log/unusable_standbys.rs` failed without the fix.
