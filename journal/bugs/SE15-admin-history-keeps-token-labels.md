# SE15: the admin history keeps a deleted tenant's token labels for ever

Status: open

- **Found by** reading. An independent model review of the documents' changes reopened it.
- **Symptom.** The page on tenants promises that a deleted tenant's token labels and prefixes remain until a retention after the tokens expire. The event `create_token` has both, and is never removed. The catalog's bytes also only start to expire at that time.
- **Cause.** Two promises conflict: no deletion alters an event, and labels end.
- **Verdict of the review.** Commit c9f2e563 resolved the conflict by dropping the second promise. That narrowed it, so the page has it again.
- **What is left to try.** No document requires the label and the prefix of a tenant's token in the event. New events could omit them, and the listing could add them from the catalog while it has the token. That takes them from the audit trail, and cannot erase those in existing events. It was not built.
- **Test.** `test_token_label_of_deleted_tenant_ends_a_retention_after_its_expiry` in `tests/known_issues` is an expected failure.
