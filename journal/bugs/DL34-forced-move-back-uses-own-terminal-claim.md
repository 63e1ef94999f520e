# DL34: a forced move back used the destination's terminal claim as the source's

Status: fixed

- **Found by** an independent model test of the fix of [DL25](DL25-forced-promotion-needs-copied-claim.md), on the running programs.
- **Symptom.** The old bucket's log ended in the epoch of the first promotion, and the source failed its GETs. `promote --force` sent no fence, and printed "fenced for another copy" while the source acknowledged writes.
- **Cause.** Without the source's claim, the run starts from the destination's claim of the same epoch. In that epoch the two differ: the destination's is its own fence.
- **Fix.** `read_copied_claim` removes the successor, as the copier does for a claim after which the log continues.
- **Cost.** None.
- **Test.** `forced_move_back_fences_a_source_whose_claims_are_unreadable`.
