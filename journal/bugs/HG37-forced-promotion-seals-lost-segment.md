# HG37: `promote --force` sealed the slot of a lost segment

Status: fixed

- **Found by** an independent model test of the fix of [DL19](DL19-forced-promotion-gives-up-on-refusal.md), on the running programs.
- **Symptom.** A seal replaced the lost slot 0 of a later epoch without a checkpoint. `verify` still named the loss.
- **Cause.** A regression from DL20. `finish_log` compared the damaged object only with the end of the readable log, but `seal_log` also seals slot 0 of each later epoch.
- **Fix.** It writes no seal if a segment at or after that end is known to be damaged.
- **Cost.** None. The log continues after the lost segment, so those seals stopped no writer.
- **Test.** `forced_promotion_does_not_seal_the_lost_first_slot_of_a_later_epoch` in `promotions/completeness.rs` failed without the fix.
