# S1: a deleted tenant's token read the name's next tenant

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** A diff that had waited behind unread responses returned the next customer's values. A later test (NC3) showed a second way: with no
  waiting at all, a node that had not yet seen the deletion forwarded an old token's get, and returned the new tenant's value.
- **Cause.** A forwarded read ran under the node's token with the public name, so the replica resolved the name again.
- **Fix.** For a tenant's token, the forwarded name carries the incarnation (`read/forwarding.rs`), in gets, batch gets, scans, diffs and replays. The
  replica compares it with the one that it resolves. A token listing checks the token again once it has the latest settings. Watches already took a
  barrier before their first batch.
- **Rejected.** Forwarding the stored name for every caller: the admin's reads would be retried for 10 s whenever they raced a deletion, and a replica
  that lags would answer for an incarnation that it does not know.
- **Tests.** `node_that_has_not_seen_a_deletion_forwards_no_read_to_the_next_tenant` in `crates/logkv-server/tests/isolation`.
