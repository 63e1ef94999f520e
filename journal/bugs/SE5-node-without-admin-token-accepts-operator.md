# SE5: a node without an admin token accepted an operator's token

Status: fixed

- **Found by** an independent model test of access control.
- **Symptom.** Such a node deleted a tenant for an operator's token.
- **Cause.** That token is signed like a tenant's, and nothing checked whether the node has an admin token.
- **Fix.** The node refuses it where it verifies the signature, so no call is left out.
- **Test.** `node_without_an_admin_token_refuses_an_operator` in `tests/format/token_catalog.rs`, which failed without the fix.
