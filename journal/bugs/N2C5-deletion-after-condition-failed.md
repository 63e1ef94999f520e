# N2C5: a tenant's deletion was applied after its `condition_failed`

Status: fixed

- **Found by** reading, and confirmed by an independent model test of the running programs.
- **Symptom.** Two deletions overlapped, and a takeover discarded the first. The second had been refused for good, yet a delayed copy of it deleted the tenant.
- **Cause.** The refusal was sent before the deletion that caused it had committed.
- **Fix.** It waits for that commit.
- **Test.** `deletion_is_not_refused_for_another_that_never_commits` in the log's tests.
