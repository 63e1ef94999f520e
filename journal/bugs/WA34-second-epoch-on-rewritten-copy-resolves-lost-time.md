# WA34: another tool's copy resolved a lost time if its first epoch had no segment

Status: fixed

- **Found by** an independent model test of the fix of [WA3](WA3-restored-store-resolves-lost-time.md), on the running programs.
- **Symptom.** The first sequencer's uploads failed until the next epoch was claimed. The time of a lost write then returned the older value.
- **Cause.** A sequencer that had met its predecessor skipped the comparison of the modification times, although that predecessor had recorded nothing.
- **Fix.** It skips the comparison only if the log ends in the predecessor's epoch.
- **Cost.** A GET and a HEAD after an epoch without segments.
- **Test.** `copy_refuses_the_time_of_a_lost_write_after_an_epoch_without_segments`.
