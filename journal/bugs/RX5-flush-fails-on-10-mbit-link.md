# RX5: a flush does not complete on a link of 10 or 20 Mbit/s

Status: open

- **Found by** an independent test of the fix of [H4](H4-slow-flush-restarted.md), on the running programs.
- **Symptom.** At 10 Mbit/s, a burst of 40 MB needs 32 s of the link. After 300 s and 379 MB of uploads it is still unindexed, as in release 0.2, and status says that the node cannot use the bucket. With two nodes at 20 Mbit/s, a tail of 60 MB was unindexed 180 s after a fault. At 100 Mbit/s the burst is indexed within 10 s.
- **Cause.** By reading: a flush's window never falls below 32 MiB (`logkv-storage/src/transfer_window.rs`), so its files share the link and time out together. An attempt's timeout ignores its progress (`run_attempts` in `client.rs`), and each replacement of the indexer restarts the series of timeouts.
- **Test.** `test_flush_completes_on_link_of_10_mbit` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure.
