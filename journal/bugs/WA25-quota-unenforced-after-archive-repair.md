# WA25: after the repair of a lost usage archive, a quota is not enforced

Status: open

- **Found by** an independent model test of the fix of [HG16](HG16-missing-usage-archive.md).
- **Symptom.** In format 5, the newest archive is lost after its segments have expired, and the sequencer changes. A tenant then stored 30 times its quota, and was billed its earlier size. That lasts until it has written as many bytes as the archive had counted for it.
- **Cause.** From reading: the retained records restore an exact size whose `change_total` includes the lost writes. The row's own total lacks them, so that size passes for current.
- **Test.** `test_quota_applies_after_repair_of_lost_archive` in `tests/known_issues`, an expected failure.
