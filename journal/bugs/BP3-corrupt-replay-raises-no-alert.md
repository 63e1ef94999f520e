# BP3: `LogkvDataCorrupt` ignores replays and HTTP watches

Status: open

- **Found by** an independent model test of the alerts.
- **Symptom.** `history`, `export --history` and a watch that catches up fail with `data_corrupt`, and no alert fires.
- **Cause.** From reading: the errors inside those streams do not pass `record_error`, so `logkv_request_errors_total` lacks them. No other metric has them, so no rule can fire.
- **Test.** `test_corrupt_replay_is_counted_as_request_error` in `tests/known_issues`, an expected failure.
