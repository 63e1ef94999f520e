# DL15: `promote --force` did not fence a source that accepted writes

Status: fixed, except for a source with a corrupt claim or without listings

- **Found by** an independent model test of promotion, on the running programs.
- **Symptom.** The running source had lost its object `store`, or failed its listings. The command and its repeat tried no fence, and the source kept acknowledging writes that the new store lacked.
- **Cause.** The source's identity needed the descriptor, a listing of the claims and a listing of the copy records. Any failure left it unknown.
- **Fix.** After such a failure, the random claimant of the copy's last epoch proves the store, and the dense claims lead to the newest without a listing. Only the source's own records tell the store
  from a copy or a clone. If those cannot be listed, the source must be the location that the copy's newest base was read from, while that was the store.
- **Cost.** A few requests. Without listings the terminal claim stops the source's sequencers, but the log gets no seal, since only a listing shows that a free slot was never used.
  The command then reports no fence, and a repeat seals the log once listings work. A source whose newest claim is corrupt is not fenced.
- **Tests.** `forced_promotion_fences_a_source_without_its_descriptor` and `forced_promotion_without_listings_claims_only_in_the_original`.
  `test_forced_promotion_fences_source_whose_newest_claim_is_corrupt` in `tests/known_issues` is an expected failure.
