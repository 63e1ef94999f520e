# DL1: a rebuild in a copy deleted layers that the copy's bases referenced

Status: fixed

- **Found by** an independent model test of copies, with a slow `index/` at the source.
- **Symptom.** A follower or `backup --incremental` reported success. After a promotion, reads were `data_corrupt`.
- **Cause.** `ShardRebuild::add_segments` deleted the inputs of its merges. For `rebuild-index` those are its own uploads. A copy's rebuild continues the source's manifest, so they were also copied deltas.
  Retained bases referenced those, and so did later ones, because `LayerCopier` still counted them as copied.
- **Fix.** It deletes only names that its own writer has created (`LayerWriter::has_created`). The rest is left to the copy's expiry, which checks the retained bases and the run's ownership.
  So a paused follower cannot delete a promoted store's layers either.
- **Damaged copies.** A run trusts the previous base and the closed windows, so the missing layers would stay missing. A base's name now ends in `-checked`, which release 0.4 ignores. After a base without that, a run looks up
  every object of its first base, and copies the missing ones again. `rebuild-index` repairs a copy that was already promoted.
- **Cost.** The merged inputs stay in the copy for the deletion delay, like any other layer. The first run after the upgrade sends one HEAD for each object of the index, and reads each window's description.
- **Wrong guesses.** Two tests with a slow source passed without the fix. The copy must hold three deltas of one tier and lack the fourth, and the source's own merge usually comes first. The test stalls that merge.
- **Tests.** `rebuild_in_a_copy_deletes_no_layer_of_its_source`, `layers_that_a_base_of_release_0_4_lacks_are_copied_again`.
