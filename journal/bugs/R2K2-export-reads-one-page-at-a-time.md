# R2K2: `scan` and `export` took latency for queueing

Status: fixed

- **Found by** an independent test of the clients' fixes.
- **Symptom.** With `--timeout 2s` and a round trip of 250 ms, an export of 60 MB took 30 s, and 2.8 s in release 0.2.
- **Cause.** The window grew only after a page that took less than an eighth of the timeout, even if no other page was ahead of it.
- **Fix.** The latency of the last page that had none ahead of it, up to an eighth of the timeout, does not count as queueing.
- **Cost.** If a single page takes a quarter of the timeout, pages are still read one at a time. That latency may be transfer time, which a round of growth can triple, so a larger window could time out.
- **Test.** `window_grows_at_a_long_round_trip` and `no_large_page_times_out_after_a_small_one` in `src/commands/bulk/read_window.rs`.
