# D4K2: the repeat of an applied write exited with 2 while `logkv up` restarted

Status: fixed

- **Found by** an independent model test of the fixes, as a lead.
- **Symptom.** `logkv add --request-id ID` committed. During a restart of `logkv up`, the repeat exited with 2, which means "not applied".
- **Cause.** `logkv up` removes `cluster.json` until it is ready, and the command took the missing file for a usage error. [RS3](RS3-repeat-exits-7-while-local-cluster-is-stopped.md) covered only a file that exists.
- **Fix.** If the directory has the `admin-token` of `logkv up`, a missing `cluster.json` is `unavailable`, and so `outcome_unknown` with `--request-id`.
- **Test.** `repeated_write_to_a_restarting_cluster_is_undecided` in `tests/cli/output.rs`.
  Without the fix, its repeat exits with 2 instead of 8.
