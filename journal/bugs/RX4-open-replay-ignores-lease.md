# RX4: the admin's open replay ignored the view's lease

Status: fixed

- **Found by** an independent model test of the fix of L16.
- **Symptom.** An isolated node delivered a deleted tenant's history 30 s after the deletion.
- **Cause.** Each batch checked the token, which for the admin includes no lease.
- **Fix.** Each batch checks the lease.
- **Test.** `open_replay_of_the_admin_ends_on_an_isolated_node`.
