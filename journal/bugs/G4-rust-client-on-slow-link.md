# G4: the Rust client fails on a slow link

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A Rust watch never passes a 4 MB transaction at 1.6 Mbit/s, and reports nothing. `scan` and `export` of 45 MB always fail at 8 Mbit/s.
- **Cause.** Silence is counted for each whole message (`logkv-client/src/changes/multiplexer.rs`), and 32 pages share one timeout (`src/commands/bulk/snapshot.rs`).
- **Test.** `test_rust_watch_passes_large_transaction_on_slow_link` in `tests/known_issues/test_client_transport.py`, an expected failure. It shows the watch.
