# HG33: a planned move ended the tokens of an epoch whose claim was missing

Status: fixed

- **Found by** an independent model test of the fix of [DL15](DL15-forced-promotion-leaves-writable-source.md), on the running programs.
- **Symptom.** `promote` exited with 0, and the promoted store refused each token of that epoch for good. Release 0.5 had failed before the fence, and named the object.
- **Cause.** Tokens and cursors name their epoch's claimant. A substitute claim has the ID 0, and a planned move created one too.
- **Fix.** Without `--force`, the command fails before the fence if neither bucket has a claim that the copy's log needs. It names the object and what `--force` costs, as the manual does.
- **With `--force`.** The substitute takes the low 64 bits of the ID from the epoch's txid gap, which include the 48 that tokens and cursors name. An epoch without a write has no gap, a gap of format 3
  has no ID, and a damaged segment hides it. So a planned move does not rely on that, and a forced one names each epoch whose claimant stays unknown, in JSON as `lost_claim_epochs`.
- **Cost.** A listing, and another with a GET for each epoch that the copy lacks. A substitute needs its epoch's headers up to the first write, and a forced run reads every claim of the copy after it has opened that.
- **Test.** `planned_move_fails_before_the_fence_if_neither_bucket_has_a_claim`. It replaces the case of `promotion_fences_and_copies_a_source_whose_newest_claim_is_missing` that expected the substitute.
  `forced_promotion_takes_a_lost_claimant_from_the_log_or_reports_its_epoch` has the forced case.
