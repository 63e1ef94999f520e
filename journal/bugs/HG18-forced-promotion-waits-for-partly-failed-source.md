# HG18: `promote --force` waited for a source that had partly failed

Status: fixed

- **Found by** an independent model test of the fix of [DL3](DL3-forced-promotion-drops-readable-writes.md), which had caused it. No release has it.
- **Symptom.** With a source that answered HEADs, but stalled GETs or listings, the command had not ended after 330 s. With errors instead of stalls it took 85 to 167 s.
- **Cause.** Only a probe of the object `store` could end a step. Each step ran the client's full retries, with 60 s for a listing, and the preparation took its long rounds for a slow link.
- **Fix.** The timeout without progress of [DL14](DL14-forced-promotion-short-outage.md) applies to each request. A round in which the source has failed is the last before the fence.
- **Cost.** The three cases that were run again take 35 to 38 s: 16 s for the first timeout, and 3 s for each later step. Release 0.4 took 1 to 3 s, and lost writes that it could read.
- **Test.** `forced_promotion_ends_soon_if_its_source_has_partly_failed`.
