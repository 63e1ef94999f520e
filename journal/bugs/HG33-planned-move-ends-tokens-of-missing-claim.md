# HG33: a planned move ended the tokens of an epoch whose claim was missing

Status: fixed

- **Found by** an independent model test of the fix of [DL15](DL15-forced-promotion-leaves-writable-source.md), on the running programs.
- **Symptom.** `promote` exited with 0, and the promoted store refused each token of that epoch for good. Release 0.5 had failed before the fence, and named the object.
- **Cause.** Tokens and cursors name their epoch's claimant. A substitute claim has the ID 0, and a planned move created one too.
- **Fix.** Without `--force`, the command fails before the fence if neither bucket has a claim that the copy's log needs. It names the object and what `--force` costs, as the manual does.
- **Rejected.** Taking the ID from the epoch's txid gap: an epoch without a write has none, and a gap has only 64 bits of it.
- **Cost.** A listing, and another with a GET for each epoch that the copy lacks.
- **Test.** `planned_move_fails_before_the_fence_if_neither_bucket_has_a_claim`. It replaces the case of `promotion_fences_and_copies_a_source_whose_newest_claim_is_missing` that expected the substitute.
