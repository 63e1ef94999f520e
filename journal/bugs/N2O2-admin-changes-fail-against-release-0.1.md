# N2O2: the new command line could not change a tenant's limits on release 0.1

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs. The fix of L1 caused it.
- **Symptom.** `logkv tenant limits` exited with 7 before an upgrade or after a rollback.
- **Cause.** The client called `GetTenantRetention`, which release 0.1 lacks, only to learn the cluster's time.
- **Fix.** It calls `GetTenantLimits`, which reads the same settings.
- **Test.** `rollback_to_release_0_1_keeps_the_history_and_the_tokens`.
  With a call of `GetTenantRetention`, its `tenant limits` fails with "there is no method".

**Later change.** Commit 7cc67bfa removed that test. There is no rollback to release 0.1 any more.
