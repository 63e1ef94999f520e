# HG90: `backup --incremental` refused the substitute claim of a killed `promote --force`

Status: fixed

- **Found by** an independent model test of the fix of HG52, as a lead.
- **Symptom.** The promotion could not read a claim, stored its substitute, and was killed before the fence. Each later backup to that copy demanded an empty root.
- **Cause.** A backup compared all 128 bits of the claimant's ID, of which a substitute has 64.
- **Fix.** `has_claimant` accepts a substitute with those 64 bits, which are all that tokens and cursors name.
- **Rejected.** Accepting a substitute without a claimant, which the run stores if the epoch has no readable write. A later planned move would end that epoch's tokens without a report. Such a copy can still be promoted.
- **Cost.** None.
- **Test.** `incremental_backup_accepts_a_substitute_only_if_that_names_the_claimant`.
