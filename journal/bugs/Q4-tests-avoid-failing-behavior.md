# Q4: tests that avoid the behavior which had failed them

Status: open

- **Found by** a review of the tests' history.
- **Symptom.** Each of these gained a wait, a sleep or an accepted outcome after a failure: `tests/cli/audit.rs` (15c059e), `tests/cluster/stand_in/bucket_settings.rs` (ffa3488),
  two tests in `tests/python/test_procedures.py` (0c065c2, 56fe4ad), and `crates/logkv-server/tests/api/failover.rs`. That of `tests/python/test_client_faults.py` (e669bdd) is strict again.
- **Cause.** The test was changed instead of the system. Whether each behavior breaks a promise was not investigated.
- **Test.** None. Reverting each change may show the behavior again.
