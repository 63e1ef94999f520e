# BP3: `LogkvDataCorrupt` ignored replays and HTTP watches

Status: fixed

- **Found by** an independent model test of the alerts.
- **Symptom.** `history`, `export --history` and a watch that caught up failed with `data_corrupt`, and no alert fired.
- **Cause.** Only the errors of multiplexed watches passed `record_error`, so `logkv_request_errors_total` lacked those of the other streams.
- **Fix.** `Session::history` and `Session::watch` count the error that refuses or ends their stream.
- **Cost.** Their other codes count too, such as the `unavailable` that ends a watch, as for multiplexed ones.
- **Test.** `corrupt_replay_and_http_watch_are_counted_as_request_errors` in `tests/cluster`.
