# N2C2: the admin's open watch ignored the view's lease

Status: fixed

- **Found by** an independent model test of the running programs.
- **Symptom.** An isolated node's catch-up delivered a deleted tenant's history 30 s after the deletion.
- **Cause.** Replays and watches had separate checks, and the fix of [RX4](RX4-open-replay-ignores-lease.md) changed one.
- **Fix.** They share one.
- **Test.** `catch_up_of_the_admin_ends_on_an_isolated_node` in `crates/logkv-server/tests/isolation`. Its first form passed without the fix, because the node had not read the page yet.
