# HG102: other copies refused a promoted store with a substitute claim

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** `promote --force` could not read one claim, stored its substitute, and lost no write. Another copy of the old source, which had the true claim, then demanded an empty root.
- **Cause.** The fix of [HG90](HG90-backup-refuses-substitute-claim.md) accepted a substitute only in the destination.
- **Fix.** `have_same_claimant` accepts it on either side, at the takeover and for each copied claim. A substitute without a claimant is still refused.
- **Cost.** None.
- **Test.** `other_copy_continues_from_a_store_whose_substitute_names_the_claimant`.
