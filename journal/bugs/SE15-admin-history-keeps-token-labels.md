# SE15: the admin history keeps a deleted tenant's token labels for ever

Status: fixed

- **Found by** reading. An independent model review of the documents' changes reopened it.
- **Symptom.** The page on tenants promises that a deleted tenant's token labels and prefixes remain until a retention after the tokens expire. The event `create_token` has both, and is never removed. The catalog's bytes also only start to expire at that time.
- **Cause.** Two promises conflict: no deletion alters an event, and labels end.
- **Verdict of the review.** Commit c9f2e563 resolved the conflict by dropping the second promise. That narrowed it, so the page has it again.
- **Fix.** The stored event of a tenant's token has null for its label and its prefix. A listing of the history adds both from the catalog for as long as the token is listed, so the event keeps its fields.
  It also replaces both with null in an earlier release's event, once the tenant is deleted and the token is no longer listed. Operators' tokens and those for all tenants keep theirs.
- **Cost.** The history loses the two texts a retention after the token's expiry, even if the tenant still exists: a stored event cannot know of a later deletion. A page of events takes a lookup for each such token. A node of release 0.4 shows null for both.
- **Remained after that fix.** No call returns the texts, but the bucket has them: for ever in the events of earlier releases, and in the catalog for a second retention, since its entry expires when its listing ends.
- **Not tried then.** A job that overwrites the earlier events of deleted tenants. A retention of the catalog's own, which would also shorten the life of its cursors.
- **Tests.** `label_and_prefix_of_a_deleted_tenants_token_leave_the_admin_history` in `crates/logkv-compute/tests/tokens.rs`.

## Verdict of an independent model review

**There is no proof and no failed attempt for what remains.** `add_token_texts` hides the texts as described, but erases no bytes. **Both fixes under "Not tried" are left to try.**
A third avoids a retention of the catalog's own: a node deletes a token's entry at its expiry, and lists expired tokens from the catalog's history, which ends one retention later.

## The second fix

The catalog's indexer overwrites the entry of each token that has expired and whose tenant is deleted. The new entry lacks the label and the prefix, and names a txid at which the original is readable.
The listing, the admin history and a repeated creation read it there. That history lasts one retention, which is as long as the token is listed, and the bytes expire with it. No entry is removed early, and that of a valid token never changes, so [SE1](SE1-backup-signs-tokens-after-upgrade.md) is not affected.
Deleting the entry instead would make each listing replay a retention of the log to find it.

- **Cost.** In a store that has deleted a tenant, one node scans the catalog 100 times in a retention, but every 5 s at most and every 10 minutes at least. A listing takes one read of history for each such token.
  If the retention is raised afterwards, a token whose original has expired is not listed again.
- **Test.** `texts_of_a_deleted_tenants_token_leave_the_bucket_after_its_listing` in `tests/format/token_catalog.rs` compares the listing and the events 5 s before the listing's end, and searches the bucket 0.11 retentions after it. Without the fix, it found both texts.

## The events that release 0.4 stored

Erasing them and the promise that no deletion alters an event exclude each other: an event that has returned a label must either return it for ever or change. The first fix chose the change, for those two fields of the answer.
Since then, no listing reads the stored texts of a deleted tenant's event. So the same job now overwrites both keys of each such event with null for the two, as soon as the tenant is deleted, and the bytes expire a retention later.
It does so in format 4 too: a node of release 0.4 then shows null, as it does for the events of this release.

`promote --through` took each transaction of the history's tenant for a new event. `find_event` now requires both keys of one event, and an erasure has only one kind of key.

- **Cost.** One node scans the admin history once after each deletion of a tenant and after its own start, at most once for each pass of the job.
- **Test.** `texts_in_events_of_release_0_4_leave_the_bucket_after_the_tenants_deletion` in `tests/format/token_catalog.rs`, on the fixture of format 4. The former expected failure, with the program of 0.4, passed too, and is removed.

## What remains

In format 4 the catalog is not overwritten, since a node of release 0.4 would list the token with an empty label, and with an empty prefix, which means the whole tenant.
That node reads both texts from the current entry for as long as it lists the token, and the store keeps whatever was current for one more retention. So an earlier erasure changes its answers.
`test_token_label_of_deleted_tenant_leaves_catalog_in_format_4` in `tests/known_issues` is the expected failure.

## Release 0.6

Format 4 is no longer written: the first sequencer of this release upgrades such a store to format 5, which has the fix. The expected failure needed that write path, and is deleted with it.
