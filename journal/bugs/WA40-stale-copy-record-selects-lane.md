# WA40: a standby could take the lane from before a promotion

Status: fixed

- **Found by** a model review of the fix of [HG20](HG20-handoff-needs-listings.md), as a lead.
- **Symptom.** A promoted store assigned txids in its source's lane, after a handoff during which listings failed.
- **Cause.** That handoff uses the copy record from the process's start. A process that finds a terminal claim opens the store again after the promotion. But one whose election had read no claim until then kept the old record.
- **Fix.** The election's first check of a promoted bucket, which already read the record, now stores it.
- **Test.** `standby_that_has_opened_a_fenced_source_takes_the_lane_of_its_later_promotion`.
