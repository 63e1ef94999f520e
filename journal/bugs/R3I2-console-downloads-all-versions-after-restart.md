# R3I2: after a restart or a takeover, the console downloads every version of a key to show 20

Status: fixed

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** For a key with 30,000 versions before a restart of the sequencer and one after it, the first page of 20 downloads 30,001 versions (35.5 MB). Without the restart, it downloads 4,096 (4.9 MB). No answer is wrong.
- **Cause.** `#loadVersions` in `crates/logkv-server/console/versions.js` multiplies its window of txids by 16 while it crosses the gap before an epoch (e25f8bd). The first window that passes the gap covers the whole log, or 15 times the gap's length.
- **Fix.** Between two windows, the console reads the key and continues at the txid of that version. After a skip of 2^24 txids or more, it starts again with the smallest window.
  No read returns the txid of a deletion, so it finds that by an exponential search with replays that it ends after their first transaction.
- **Cost.** One more read for each window after the first. A key whose versions are all that far apart takes two requests for each.
- **Elsewhere.** The chart of commits already omits an epoch's first increase. A search found no other arithmetic on txids in the console, the Python client or the examples that a gap affects.
- **Test.** `test_first_page_reads_part_of_the_history_before_a_txid_gap` in `tests/python/test_console_versions.py`.
  Without the fix, its two cases download 6,002 and 6,003 transactions.
