# RC2: a plain upgrade from release 0.1 stalled the floor and reported late expiry

Status: fixed

**Found by** an independent review of the new commit clock, on the running programs. It was a regression of the fix of L20.

**Cause.** Every takeover in format 1 added a margin of 1% of the retention or 30 s for steps that it cannot see. Status reports any delay above 1% or 10 s.

**Fix.** The threshold is the idle commit interval plus 5 s: about 0.5% of a long retention. The margin is at most that, and at most the sum of the intervals of 1 s or more between commits,
which is zero in a busy store. The first fix counted only those in the checkpoint, and kept the whole margin if the time index had an archive. The archived chunks that the inference reads now count too.
A takeover from this release needs no margin, since it [records its steps](../embedded-records.md).

**Limit.** After the upgrade of a store with idle periods, history that the earlier release wrote still expires late by up to the margin, and `status` says so if the retention is below about an hour.
A step in such a period looks like idle time, so the alternative is early expiry. Format 1 was always exempt from the bound on that delay.

**Tests.** `takeover_of_a_busy_store_in_format_1_reports_no_late_expiry` and `upgrade_of_a_busy_store_with_an_archived_time_index_reports_no_late_expiry` in the log's tests.

**Later change.** Commits e1bcc0e3 and 8158ca58 removed both tests, since format 1 is no longer written. `short_intervals_are_steps_up_to_a_margin_unless_the_store_was_busy` tests the margin.
