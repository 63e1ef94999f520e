# HG30: an interrupted `--incremental` made a complete backup unusable

Status: fixed

- **Found by** an independent model test of the fix of [DL16](DL16-waiting-sequencer-trusts-old-record.md), on the running programs.
- **Symptom.** The source had moved and moved back since the last run, and the next run was killed among the claims. The backup and its restore then counted as fenced, or as partly deleted.
- **Cause.** The run copied the source's old terminal claim. As the newest claim it fenced the root, in release 0.5 too. Below later claims it outdated the backup's record, which DL16's fix had introduced.
- **Fix.** A claim is copied only if the log continues in its epoch or a later one, so a terminal one concerns the source's bucket alone. The copy gets it without `successor`, as the promoted bucket has it.
  For the backups of earlier releases, a record without a promotion is not outdated by a claim up to its `source_head`.
- **Cost.** None. If an earlier release has left a terminal claim as a backup's newest, no cluster starts on the backup itself until the next run has ended. A restore of it opens.
- **Tests.** `backup_copies_no_fence_of_a_source_that_has_become_the_store_again` and `backup_opens_after_an_interrupted_run_has_copied_a_terminal_claim`.
