# R3I2: after a restart or a takeover, the console downloads every version of a key to show 20

Status: open

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** For a key with 30,000 versions before a restart of the sequencer and one after it, the first page of 20 downloads 30,001 versions (35.5 MB). Without the restart, it downloads 4,096 (4.9 MB). No answer is wrong.
- **Cause.** `#loadVersions` in `crates/logkv-server/console/versions.js` multiplies its window of txids by 16 while it crosses the gap before an epoch (e25f8bd). The first window that passes the gap covers the whole log, or 15 times the gap's length.
- **Fix.** None was attempted, for lack of time.
- **Test.** `test_console_downloads_part_of_history_after_restart_of_sequencer` in `tests/known_issues`, an expected failure.
