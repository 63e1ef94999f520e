# I9: some resources have no share for each tenant

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** 5,000 resumed watches delay another tenant's history by 34 s. One tenant takes a node's whole forwarding budget, or all its 1,000,000 watches. Concurrent tenant listings use up its file descriptors.
- **Cause.** These limits have no share for each tenant: `changes/replay.rs`, `routing.rs`, `access/tenant_limits.rs` and `admin/mod.rs` in `logkv-compute/src`.
- **Test.** `test_one_tenant_leaves_watches_for_others` in `tests/known_issues/test_fairness.py`, an expected failure. It shows the limit on watches.
