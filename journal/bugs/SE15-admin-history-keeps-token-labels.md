# SE15: the admin history keeps a deleted tenant's token labels for ever

Status: partly fixed

- **Found by** reading. An independent model review of the documents' changes reopened it.
- **Symptom.** The page on tenants promises that a deleted tenant's token labels and prefixes remain until a retention after the tokens expire. The event `create_token` has both, and is never removed. The catalog's bytes also only start to expire at that time.
- **Cause.** Two promises conflict: no deletion alters an event, and labels end.
- **Verdict of the review.** Commit c9f2e563 resolved the conflict by dropping the second promise. That narrowed it, so the page has it again.
- **Fix.** The stored event of a tenant's token has null for its label and its prefix. A listing of the history adds both from the catalog for as long as the token is listed, so the event keeps its fields.
  It also replaces both with null in an earlier release's event, once the tenant is deleted and the token is no longer listed. Operators' tokens and those for all tenants keep theirs.
- **Cost.** The history loses the two texts a retention after the token's expiry, even if the tenant still exists: a stored event cannot know of a later deletion. A page of events takes a lookup for each such token. A node of release 0.4 shows null for both.
- **Remains.** No call returns the texts, but the bucket has them: for ever in the events of earlier releases, and in the catalog for a second retention, since its entry expires when its listing ends.
- **Not tried.** A job that overwrites the earlier events of deleted tenants. A retention of the catalog's own, which would also shorten the life of its cursors.
- **Tests.** `label_and_prefix_of_a_deleted_tenants_token_leave_the_admin_history` in `crates/logkv-compute/tests/tokens.rs`. `test_token_label_of_deleted_tenant_leaves_bucket_a_retention_after_its_expiry` in `tests/known_issues` is an expected failure.

## Verdict of an independent model review

**There is no proof and no failed attempt for what remains.** `add_token_texts` hides the texts as described, but erases no bytes. **Both fixes under "Not tried" are left to try.**
A third avoids a retention of the catalog's own: a node deletes a token's entry at its expiry, and lists expired tokens from the catalog's history, which ends one retention later.
