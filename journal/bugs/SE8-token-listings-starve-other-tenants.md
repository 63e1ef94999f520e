# SE8: one tenant's token listings made another's fail

Status: fixed

- **Found by** an independent model test of tenants' isolation.
- **Symptom.** Beside 3,000 connections that listed 10,000 tokens, another tenant's listings failed, despite `reads_per_s` 10.
- **Cause.** Every listing scanned as the tenant `_tokens`, so all shared one queue, and the caller's limits did not apply.
- **Fix.** Each page passes the listed tenant's `reads_per_s` and its share under overload, and then takes one of 16 permits that are shared fairly among tenants.
- **Rejected.** Holding the tenant's turn for rows while the scan waits for another could deadlock. Listings stay free of charge, as the manual's list of billed reads says.
- **Test.** `listings_pass_the_read_limit_of_their_tenant` in `tests/format/token_catalog.rs`, which failed without the fix.
