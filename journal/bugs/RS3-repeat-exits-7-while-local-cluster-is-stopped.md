# RS3: the repeat of an applied write exited with 7 while `logkv up` was stopped

Status: fixed

- **Found by** an independent review of [W4](W4-repeat-reported-as-not-applied.md)'s fix, on the unchanged programs.
- **Symptom.** `logkv add --request-id ID` committed, and `logkv up` was killed. The repeat exited with 7, which means "not applied".
- **Cause.** The command found the cluster stopped before it created the client, which makes W4's conversion.
- **Fix.** With `--request-id` that error is `outcome_unknown`, in `put`, `add`, `delete`, `txn` and `tenant delete`.
- **Test.** `repeated_write_to_a_stopped_cluster_is_undecided` in the command line's tests.
