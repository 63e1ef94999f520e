# DL33: `promote --force` put its fence in the epoch of a lost claim

Status: fixed

- **Found by** an independent model test of the operator's tools, as a lead, and then shown on the running programs.
- **Symptom.** With `store` and `epochs/` both deleted or corrupt, the command exited with 0, and the source kept acknowledging writes. [DL25](DL25-forced-promotion-needs-copied-claim.md)'s fix ended that for corrupt claims, and for a copy that has the source's last epoch.
  With deleted claims and a later epoch in the source, it remained in 3 of 3 trials, now with `has_terminal_claim`.
- **Cause.** The run searched for the source's last epoch only after the descriptor or the copy's last claim had identified the store. Otherwise it left the search to the PUTs of the terminal claim.
  The first of them succeeded in the epoch of a deleted claim, and a holder obeys only the claim after its own.
- **Fix.** The search by claims and first slots runs unless GETs fail. If the listings work, the search by the log's listing follows, as it does for an intact descriptor. Which sources may be fenced is unchanged.
- **Cost.** A few GETs and one listing for each later epoch, only if the descriptor or the newest claim is damaged.
- **Not covered.** Without listings, the search ends at an epoch that has neither a claim nor a first slot.
- **Test.** `fence_follows_the_last_epoch_although_the_descriptor_and_all_claims_are_damaged` in `promotions/fences.rs` failed without the fix.
