# S9: a token listing's cursor held the IDs of the name's previous tenant

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** The Base64 of each `next_cursor` held the ID of a token that the listing had omitted.
- **Cause.** The cursor was that of the catalog's scan, which names the next key.
- **Fix.** The cursor continues after the last token that was returned, and the node skips pages without one. The console's part of this row is
  separate.
- **Tests.** `cursors_of_a_token_listing_hold_no_id_of_the_previous_tenant` in `crates/logkv-server/tests/isolation`.
