# HG19: `promote` fenced an intact source for a copy that could not be read

Status: fixed

- **Found by** an independent model test of the fix of [HG2](HG2-promotion-fences-unusable-copy.md), on the running programs.
- **Symptom.** A planned move reported no loss, and the promoted store answered `data_corrupt`: after a flipped bit in a segment or a layer of the copy, or if release 0.4 had deleted layers of closed
  windows (DL1). Without its newest claim, the copy's end was reported as txid 1.
- **Cause.** The check read the headers of segments, and looked up only the layers of open windows. The base was replaced only by age.
- **Fix.** A base of release 0.4 is replaced first, which copies the missing layers again. Every run that may fence reads the copy's newest claim and the whole segments that a starting cluster needs.
  A planned move also verifies every claim, layer and retained segment of the base, with the code of `logkv verify`. If that takes over 30 s, the base is brought up to date again.
- **Rejected.** The whole verification in a forced run, which may be all that ends an outage. The source that it fences stays intact for a new copy.
- **Cost.** Before the fence, while the source serves, a planned move reads the whole copy. That was not timed on a large store. A copy without a follower must be verified within the source's retention.
- **Without a source.** Such a run checks nothing. It claimed the epoch of the missing claim again, and took that epoch's first segment for its own. It now creates a
  [substitute](DL15-forced-promotion-leaves-writable-source.md) for each missing claim that a segment follows, which costs one listing.
- **Tests.** `copy_with_a_corrupt_transaction_above_its_base_is_refused_before_the_fence`, `copy_without_its_newest_claim_is_refused_before_the_fence`,
  `planned_move_reads_every_layer_and_retained_segment_before_the_fence` and `promotion_repairs_a_base_of_release_0_4_that_lacks_layers`.
  `forced_promotion_without_a_source_keeps_the_epochs_whose_claims_are_missing`.
