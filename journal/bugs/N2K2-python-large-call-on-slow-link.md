# N2K2: the Python client never completed a large call on a slow link

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** A `get_many` or a `transact` of 4 MB failed at 1.6 Mbit/s, whatever its `timeout`.
- **Cause.** Silence was counted for each whole message, and its limit stopped doubling at 16 s.
- **Fix.** A message that is still arriving is not silence ([G4](G4-rust-client-on-slow-link.md)). A request's limit doubles up to 1,024 s.
- **Cost.** The attempts that an upload abandons take up to twice its own time, so `timeout` must be three times that.
- **Tests.** `test_slow_message_is_not_silence` and `test_upload_may_outlast_any_fixed_limit_on_silence`.
