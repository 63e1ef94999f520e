# G13: a backup that is interrupted during its verification cannot continue

Status: fixed

This file covers only the backup in row G13.

**Found by** an independent test of the operator's tools.

**Symptom.** The repeated command refused the destination as not empty, so the copy was never verified.

**Cause.** The marker was deleted before the verification.

**Fix.** The copy becomes complete only after it. A repeated command copies the source's newest state, and verifies that. A copy that fails its verification therefore does not open either.

**Test.** The phase `GET log/` of `backup_that_fails_in_any_phase_does_not_open_until_it_is_continued` in `crates/logkv-index/tests/index/backups.rs`.
If the copy is completed before its verification, the test fails because the repeated backup is refused.
