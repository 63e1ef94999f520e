# RC2: a plain upgrade from release 0.1 stalled the floor and reported late expiry

Status: partly fixed

**Found by** an independent review of the new commit clock, on the running programs. It was a regression of the fix of L20.

**Cause.** Every takeover in format 1 added a margin of 1% of the retention or 30 s for steps that it cannot see. Status reports any delay above 1% or 10 s.

**Fix.** The threshold, and so the margin, is the idle commit interval plus 5 s: about 0.5% of a long retention. If the whole time index is in the checkpoint, the margin is at most the sum of its intervals of 1 s or more, which is zero in a busy store.

**Remains.** With an archived time index and a retention below about an hour, the margin of 20 s is still reported, for at most one retention. Without it, a step in the archive would expire history early.

**Test.** `takeover_of_a_busy_store_in_format_1_reports_no_late_expiry` in `crates/logkv-log/tests/log/clock_takeovers.rs`.
