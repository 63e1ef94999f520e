# DL15: `promote --force` did not fence a source that accepted writes

Status: fixed

- **Found by** an independent model test of promotion, on the running programs.
- **Symptom.** The running source had lost its object `store`, or failed its listings. The command and its repeat tried no fence, and the source kept acknowledging writes that the new store lacked.
- **Cause.** The source's identity needed the descriptor, a listing of the claims and a listing of the copy records. Any failure left it unknown.
- **Fix.** After such a failure, the random claimant of the copy's last epoch proves the store, and the dense claims lead to the newest without a listing. Only the source's own records tell the store
  from a copy or a clone. If those cannot be listed, the source must be the location that the copy's newest base was read from, while that was the store.
- **Cost.** A few requests. Without listings the terminal claim stops the source's sequencers, but the log gets no seal, since only a listing shows that a free slot was never used.
  The command then reports no fence, and a repeat seals the log once listings work.
- **A corrupt claim.** It left the identity unknown too, and the writes of its epoch were not copied. The search now passes it with a *substitute*, which inherits from the previous claim and takes the format from
  its epoch's first segment. The copy stores that substitute. If the corrupt claim is the one that proves the store, the descriptor does. If it is the one that tells a restored store from its clone, the last copied segment does.
  A longer `--lease` that only the corrupt claim recorded is not waited for.
- **A missing claim.** Found while fixing that. Without its only claim, the source passed for another store, so `--force` neither fenced it nor copied its readable writes. The terminal claim now follows the last epoch
  that has a log, since its holder probes no other. That costs one listing.
- **Wrong guess.** The first version accepted any equal last segment. A store that was promoted with `--through` keeps the discarded ones, so a third copy of those would have fenced it.
- **Tests.** `forced_promotion_fences_a_source_without_its_descriptor` and `forced_promotion_without_listings_claims_only_in_the_original`.
  `promotions/claims.rs` has those of corrupt and missing claims.
