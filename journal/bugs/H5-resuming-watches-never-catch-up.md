# H5: watches that resume together never catch up

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** 60 watches that resume on a cold node at 100 Mbit/s never receive a transaction. In 100 s the node downloads 1.3 GB for 5 MB of history. Five at a time succeed.
- **Cause.** Each watch downloads its own page (`logkv-storage/src/cache/fetch.rs`). All time out together, and each retry starts from nothing.
- **Test.** `test_resuming_watches_catch_up_on_slow_link` in `tests/known_issues/test_cold_caches.py`, an expected failure.
