# L5: the upgrade from format 1 forgot clock steps

Status: fixed

**Found by** independent testing of release 0.2 on the running programs. After `upgrade-format 2` and a handoff, history expired early, and a time to live grew by the old store's idle periods.

**Cause.** The upgrade logged no clock record. The successor inferred one, but skipped the archived time index because the format was 2, and added the inferred steps to
the timers' offset.

**Fix.** The segment of the upgrade carries the record. Any store without a record is inferred, whatever its format, and inferred steps do not move timers. Until the archived chunks are
read, one step covers their whole span. So a record is safe to log at any moment, and the tenants' floors, which never waited for that read, are safe too.

**Cost.** If a sequencer fails between logging that step and refining it, archived history expires up to one retention late.

**Remains.** Steps that a sequencer of release 0.2 has already dropped from its record are not inferred again.

**Test.** `upgrade_from_format_1_keeps_the_archived_steps_and_extends_no_timer` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`, for formats 2 and 3.

**Later change.** Commit 8158ca58 replaced that test by `successor_infers_the_archived_steps_that_its_predecessor_has_not_read` and `clock_step_before_the_upgrade_shortens_no_time_to_live_and_no_retention`.
