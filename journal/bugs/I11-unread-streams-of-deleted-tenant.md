# I11: a deleted tenant's unread streams got its successor refused

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** 30 s after a deletion, the name's next tenant was `throttled` on its first get and watch.
- **Cause.** Accounts were by name. hyper does not poll a body whose client does not read, so nothing could end such a call, and a watch without
  credit was never polled.
- **Fix.** Memory accounts are by token generation, and watch counts by incarnation. Once its token has ended, a multiplexed watch reports that
  without credit. The task of each call monitors its response (`connections/stalls.rs`), and ends an unread one whose token has ended: after 60 s, so
  that a slow client still gets its errors and the outcomes of its writes, or after 10 s if its account is full.
- **Rejected.** Closing the connection, which a proxy shares among tenants.
- **Cost.** A body above 64 KiB ends in a write of its own, because hyper's task, which alone can reset the stream, ends with the body.
- **Tests.** `next_tenant_of_a_name_inherits_no_usage`, `unread_responses_of_a_revoked_token_are_freed` and `revocation_ends_a_watch_without_credit`
  in `crates/logkv-server/tests/isolation`.
