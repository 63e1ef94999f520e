# N3C6: a node whose monotonic clock had stood still served a deleted tenant

Status: the rest is a stated limit

- **Found by** an independent model test of the core.
- **Symptom.** A node's clocks stood still for 25 s, as in a paused virtual machine, and its wall clock was right afterward. Until it reached a sequencer, for at most 19 s, it served a tenant that had been deleted meanwhile to that tenant's old token.
- **Cause.** The lease of the node's view ([revocation-lease.md](../revocation-lease.md)) was measured on the monotonic clock alone.
- **Fix.** The lease also counts by how much the wall clock has gained on the monotonic one, since before the last barrier or reading of the log. A read with a client's clock does not reset that gain, because it may have waited in a socket during the pause.
- **Limit.** If both clocks miss the pause, the node's state is that of one which was never paused. Only a message for each read could tell them apart, and reads at a txid are promised to need none.
- **Cost.** Each check reads both clocks. A forward step of a node's wall clock above about 17 s makes it answer `unavailable` for one round trip to the sequencer, which the first refusal starts, or without a sequencer until its next reading of the log.
- **Test.** `lease_ends_during_a_suspension_that_only_the_wall_clock_counts` in the log's tests.

`test_node_whose_clocks_stood_still_serves_no_deleted_tenant` in `tests/known_issues` shows what is still open, as an expected failure.

## Review by a model that did not write the argument

The argument holds. The read is itself a message, and the Rust client's carries the sequencer's clock, but the holder of a revoked token can omit that.

Its conclusion was not within the assumptions, though: they restricted stopped clocks only for latest reads. The guarantees now assume that one of a node's two clocks counts a pause.
