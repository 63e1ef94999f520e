# WA24: the commit time of a lost write resolves in two cases

Status: open

- **Found by** an independent model test of the fix of [WA3](WA3-restored-store-resolves-lost-time.md).
- **Symptom.** A backup of a promoted store, taken before its first sequencer has started, resolves every lost time to its own state. After `promote --through` inside a segment, so does the commit time of that segment's discarded writes.
- **Cause.** From reading: `read_loss` takes the restore for the opening of the planned move. The truncated segment keeps its commit time, and only later times are checked.
- **Test.** `test_backup_of_unstarted_promoted_store_refuses_time_of_lost_write` in `tests/known_issues`, an expected failure. It covers the first case.
