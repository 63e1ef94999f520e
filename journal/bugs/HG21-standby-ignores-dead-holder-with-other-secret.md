# HG21: standbys never replace a dead holder that had another secret

Status: open

- **Found by** an independent model test of the fix of [BP2](BP2-refused-processes-are-not-reported.md).
- **Symptom.** A host with a wrong secret starts first, and is stopped later. No other sequencer claims an epoch until one is restarted. That is a regression against release 0.4.
- **Cause.** From reading: once the holder has answered a challenge and refused the secret, `wait_for_failure` waits only for a later claim. It ignores a closed port and its own waiting nodes.
- **Test.** `test_standby_replaces_dead_holder_that_had_another_secret` in `tests/known_issues`, an expected failure.
