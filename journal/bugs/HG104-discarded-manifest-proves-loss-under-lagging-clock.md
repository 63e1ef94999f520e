# HG104: after `promote --through` to a bucket with a lagging clock, no sequencer started

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** The destination's clock lagged by 60 s, and the discarded part had a takeover. Once the promoted store had a write, each starting sequencer, `verify` and `rebuild-index` reported lost segments, until the collector's pass.
  Another test reached the same state with a backward step of the source's clock after the kept txid, whose discarded txids then led by a day.
- **Cause.** The search for lost segments excused a discarded manifest only below the end of the promoted store's first gap. That end follows the bucket's clock, so it was below the discarded txids.
- **Fix.** The search also excuses a manifest that ends at or below the head of the record `Promoting`, and is older than the record `Opened`. With equal clocks that adds none.
- **Rejected.** The modification times alone: another tool's copy has new ones, and would lose its protection. The generations: the promoted store may continue one that wrote a discarded manifest.
  Deleting the manifests in the promotion: that reads each manifest of the deletion delay while neither store serves.
- **Cost.** A GET and some HEADs for each page of manifests that has a discarded one.
- **From reading.** Under such a lag, a manifest is still not excused if it ends above that head, or arrives after the promotion. Either needs a follower that was stopped or paused between a base's manifests and its record.
- **Test.** `discarded_manifest_above_the_first_gap_of_the_promoted_store_proves_no_loss`.
