# P5: the nearest client always wins a new key

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** The nearest client always wins a new key, and a client with 30 ms more latency never wins any.
- **Cause.** The sequencer draws a winner only for a key on which a condition has already failed (`logkv-log/src/sequencer/commit/appender.rs`, `evaluation.rs`).
- **Test.** `test_distant_client_wins_some_new_keys` in `tests/known_issues/test_fairness.py`, an expected failure.
