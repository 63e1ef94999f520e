# H12: a cold scan of the past times out

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A scan at a retained txid, over uncached keys with 1,000 versions each, is `unavailable` on an idle cluster. Diffs and delimiters were not checked.
- **Cause.** A page sends its bucket requests for one key after another, and has no time limit (`logkv-index/src/read/scan.rs`).
- **Test.** `test_cold_scan_of_past_returns_page` in `tests/known_issues/test_cold_caches.py`, an expected failure.
