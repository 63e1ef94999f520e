# N3O1: a late response to an upload hides a restore in place

Status: fixed

- **Found by** an independent model test of the fix of [R2I5](R2I5-later-writes-acknowledged-after-replacement.md), on the running programs.
- **Symptom.** A restore removed a segment whose PUT had not been answered yet. Ten later writes were acknowledged, and after a restart the log had a gap.
- **Cause.** The checks covered the last committed segment and the highest durable one, and this was neither.
- **Fix.** A segment that a later one has overtaken is checked itself before it commits. [L18](L18-survivors-of-a-restore-in-place.md) has the rule, its cost and its limit under load.
- **Test.** `segment_that_a_replacement_removes_before_its_late_response_leaves_no_gap` in `crates/logkv-sequencer/tests/log/bucket_mistakes.rs`.
