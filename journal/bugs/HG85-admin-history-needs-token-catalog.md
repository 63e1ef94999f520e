# HG85: a lost object of the token catalog made the admin history unreadable

Status: fixed

- **Found by** an independent model test of [SE15](SE15-admin-history-keeps-token-labels.md)'s fix, of which it is a regression.
- **Symptom.** After the loss of one layer of the catalog's shard, each page of the history that creates a tenant's token was `data_corrupt`, although the history's shard was intact.
- **Cause.** `add_token_texts` failed the page if one lookup of a token's label and prefix failed.
- **Fix.** If that lookup is `data_corrupt`, the event has null for both, as for a token that is no longer listed. Any other error still fails the page, since a repeat may succeed.
- **Cost.** The history does not report the catalog's damage: its null looks like that of a token that is no longer listed. It adds no request.
- **Test.** `admin_history_is_readable_after_the_loss_of_the_catalog` in `tests/format/token_catalog.rs`, which failed without the fix.
