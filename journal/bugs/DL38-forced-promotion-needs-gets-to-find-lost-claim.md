# DL38: `promote --force` put its fence in the epoch of a lost claim although the listings worked

Status: fixed, unless both the listings and the GETs of the log fail

- **Found by** an independent model test of the fix of [DL33](DL33-forced-promotion-claims-epoch-of-lost-claim.md), on the running programs.
- **Symptom.** The source's newest claim was deleted, and its GETs under `log/` failed. The command reported that the sequencers were fenced, but they kept acknowledging writes. No repeat on the healthy source fenced them.
- **Cause.** The search for the last epoch read each epoch's first segment, and dropped what the listing had shown when that GET failed. A repeat trusted any terminal claim.
- **Fix.** A search by listings alone runs beside the other reads, and the terminal claim follows its last epoch.
  A repeat does not trust a terminal claim whose epoch has a second segment, since a promotion's epoch has at most one. It fences the epoch's holder.
- **Failed attempt.** The listings as a step of their own added a timeout of 3 s if they failed, and `forced_promotion_ends_soon_if_its_source_has_partly_failed` exceeded its limit.
- **Cost.** One listing for each epoch after the last readable claim, and one GET in a repeat.
- **Not covered.** If both listings and GETs fail, nothing shows a lost claim, so the first run can still report `has_terminal_claim` without stopping the holder. It does not report `is_source_fenced`, so a repeat is due.
  That repeat misses the holder if the misplaced claim's epoch has no second segment.
  The tester's generator shows the first run's report in three of its four failing seeds. The fourth has working listings, and passes now.
  `test_reported_terminal_claim_stops_a_source_with_a_lost_claim_and_an_unreadable_log` in `tests/known_issues` is an expected failure.
- **Tests.** `fence_follows_the_listed_epochs_without_a_claim_although_gets_fail` and `repeat_fences_the_holder_of_an_epoch_in_which_a_run_without_reads_has_put_its_claim`.
