# N4K1: the console showed an old version as the latest after its replay expired

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** If the retention floor overtook a slow replay of a key, an old version was shown as its value under *Latest*, without an error.
- **Cause.** `#loadWindow` in `crates/logkv-server/console/versions.js` ignored `history_expired` in a replay from the floor, and kept the oldest versions, which it had received.
- **Fix.** It discards them, and replays from the new floor.
- **Test.** `test_replay_that_expires_after_an_old_version_is_repeated` in `tests/python/test_console_versions.py`.
  Without the fix, it shows `old` instead of `current`.
