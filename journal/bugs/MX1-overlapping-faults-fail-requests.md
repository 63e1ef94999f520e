# MX1: `workloads/faults/mixed.toml` fails gets and writes

Status: open

- **Found by** an independent model test of release 0.4, and the project's own runs.
- **Symptom.** One run failed 20,839 gets and 5,559 writes, against 1,976 and none in release 0.3. One of f3fe5529, on a loaded machine, failed 10,786 gets and 5,092 writes, mostly with "no node answered within timeout 15s". No answer was wrong.
- **Cause.** Unknown. In that last run, the failed gets had started within 1.2 s of the cold restart of all nodes at 72 s. The cluster served again at 76.5 s, and from 77 to 79 s its sequencer was paused and killed. Later requests succeeded while those still waited, so the order in which the Rust client repeats a backlog is a suspect.
- **Test.** `test_overlapping_faults_fail_no_get_or_write` in `tests/known_issues`, an expected failure. It depends on timing, and showed the bug in one of two runs.
