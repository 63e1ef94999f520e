# HG36: `promote --force` always failed if the GET of one claim did

Status: fixed

- **Found by** an independent model test of the fix of [DL19](DL19-forced-promotion-gives-up-on-refusal.md), on the running programs.
- **Symptom.** With 500 for the claim of an epoch that the copy lacked, every run exited with 1 after a minute.
- **Cause.** A regression from DL19. The reading no longer needed the claim, but the transfer substituted only a missing or corrupt one.
- **Fix.** After the source has failed the GET for 16 s, the transfer of the readable log writes a substitute. A repeat that can read the claim accepts that substitute.
  The search for the last claim passes an unreadable one whose epoch has a first slot, so the source is also fenced.
- **Cost.** That of a corrupt claim's substitute, and a timeout for each step that reads the claim.
- **Test.** `forced_promotion_copies_an_epoch_whose_claim_is_unreadable` in `promotions/completeness.rs` failed without the fix.
