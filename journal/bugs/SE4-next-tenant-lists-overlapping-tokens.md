# SE4: a name's next tenant listed tokens of the previous one

Status: fixed

- **Found by** an independent model test of tenants' isolation.
- **Symptom.** The label and the prefix of a token whose creation overlapped the tenant's deletion were listed to the next tenant.
- **Cause.** The listing compared only the entry's txid with the deletion's, but the token belongs to the tenant whose generation it had read before.
- **Fix.** An entry records that tenant's incarnation. It is a protobuf field, which release 0.4 skips. Entries that 0.4 has written have none, and keep the comparison of txids.
- **Test.** `next_tenant_lists_no_token_whose_creation_overlapped_the_deletion` in `tests/format/token_catalog.rs`, which failed without the fix.
