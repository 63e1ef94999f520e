# DL38: `promote --force` put its fence in the epoch of a lost claim although the listings worked

Status: fixed

- **Found by** an independent model test of the fix of [DL33](DL33-forced-promotion-claims-epoch-of-lost-claim.md), on the running programs.
- **Symptom.** The source's newest claim was deleted, and its GETs under `log/` failed. The command reported that the sequencers were fenced, but they kept acknowledging writes. No repeat on the healthy source fenced them.
- **Cause.** The search for the last epoch read each epoch's first segment, and dropped what the listing had shown when that GET failed. A repeat trusted any terminal claim.
- **Fix.** A search by listings alone runs beside the other reads, and the terminal claim follows its last epoch.
  A repeat does not trust a terminal claim whose epoch has a second segment, since a promotion's epoch has at most one. It fences the epoch's holder.
- **Failed attempt.** The listings as a step of their own added a timeout of 3 s if they failed, and `forced_promotion_ends_soon_if_its_source_has_partly_failed` exceeded its limit.
- **Cost.** One listing for each epoch after the last readable claim, and one GET in a repeat.
- **Not covered by release 0.5.** If both listings and GETs fail, nothing shows a lost claim, so the first run can still report `has_terminal_claim` without stopping the holder. It does not report `is_source_fenced`, so a repeat is due.
  That repeat misses the holder if the misplaced claim's epoch has no second segment.
  The tester's generator shows the first run's report in three of its four failing seeds. The fourth has working listings, and passes now.
- **Tests.** `fence_follows_the_listed_epochs_without_a_claim_although_gets_fail` and `repeat_fences_the_holder_of_an_epoch_in_which_a_run_without_reads_has_put_its_claim`.

## Only an established fence is reported

A successful PUT of the terminal claim proves nothing, since its name may be that of a lost claim. So release 0.6 has one report of a fence: this run has sealed the log below the terminal claim,
and listings then show no segment from that epoch on and no later claim of a sequencer. Every other result says that the source must be stopped.

| Report of release 0.5 | Why it could be false | Now |
|---|---|---|
| `the source's sequencers are fenced`, `has_terminal_claim` | The claim had replaced a lost one | Deleted |
| `is_source_fenced` | The seals ended the epoch before the lost claim, whose holder continued | The two listings follow the seals |
| `the source was fenced earlier` | The source had become the store again | Deleted with the conversion |
| `the source was fenced for another copy` | It was printed without seals | A line of its own, beside the result of this run's fence |
| The notice of `logkv backup` | It has read only the claim | It names the promoted copy, and no fence |

A repeat recognizes a misplaced terminal claim by the same listing, and no longer by slot 1 of its epoch, so it also fences a holder that has written one segment.

- **Found by the new test.** If the reads returned after the misplaced claim, the run copied it as the claim of that epoch, took the holder's first segment for its own, and failed. Such a claim now counts as lost, and gets a substitute.
- **Cost.** Two listings and a HEAD after the seals.
- **Not covered.** A sequencer whose claim is deleted before it has written its first segment leaves no object. It stops at the next claim only ([DL43](DL43-fence-replaces-claim-without-segment.md)).
- **Tests.** `fence_is_reported_only_if_it_stops_the_holder_of_a_lost_claim`, and `test_forced_promotion_reports_no_fence_of_a_source_with_a_lost_claim_and_an_unreadable_log`.
