# DL25: `promote --force` does not fence a source that fails the GET of the copy's last claim

Status: open

- **Found by** reading, during the fix of [HG36](HG36-forced-promotion-fails-on-unreadable-claim.md), and shown on the running programs.
- **Symptom.** The source answers 500 for the claim of the copy's last epoch, which is also its newest. The command exits with 0, and the source keeps acknowledging writes that the new store never has.
- **Cause.** `find_identity_without_listings` identifies the source by that claim, and uses the descriptor instead only if the claim is corrupt. From reading, `find_last_claim` also fails on an unreadable later claim whose epoch has no first slot.
- **Fix to try.** None was attempted. Use the descriptor and a substitute for an unreadable claim too, without another timeout for a source that fails every GET.
- **Test.** The expected failure `test_forced_promotion_fences_a_source_whose_copied_claim_is_unreadable` in `tests/known_issues/test_promotions.py`.
