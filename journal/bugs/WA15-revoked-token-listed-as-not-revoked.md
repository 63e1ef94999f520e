# WA15: a revoked token was listed as not revoked

Status: fixed

- **Found by** an independent model test of access control.
- **Symptom.** After the token had expired and another was revoked, `is_revoked` was false, and a repeated revocation added an event.
- **Cause.** The revocation was forgotten at the token's expiry, but the token is listed for one more retention.
- **Fix.** The revocation lasts as long, and the listing ends at that time even if the entry's expiry is late.
- **Cost.** The settings keep each revocation for one more retention.
- **What remains.** A revocation by 0.4, or one made while the retention was shorter than both before and after, can still be forgotten while its expired token is listed.
- **Test.** `expired_token_is_listed_as_revoked_until_it_leaves_the_listing` in `tests/format/token_catalog.rs`, which failed without the fix.
