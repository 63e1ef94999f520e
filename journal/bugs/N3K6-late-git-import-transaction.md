# N3K6: a late transaction of a failed `git_import` corrupted the next run's trees

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** A paused node delivered the first run's transaction during the second run. Every later commit had the first commit's file.
- **Cause.** No transaction had a condition.
- **Fix.** Each transaction writes the key `commit` or, within a large commit, `incomplete`, and requires the versions of both that its run has seen last.
- **Rejected.** A condition on `commit` alone: the parts of a large commit do not change it, so those of two runs could mix.
- **Cost.** If the late transaction commits first, the second run fails, and a third continues. A transaction holds 996 files instead of 999.
- **Test.** `transaction_is_refused_after_one_of_another_run` in `tests/cli/git_history.rs`.
  Without the conditions, it fails because the overtaken run succeeds.
