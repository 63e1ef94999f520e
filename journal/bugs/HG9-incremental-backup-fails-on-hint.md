# HG9: `backup --incremental` failed on a replaced hint

Status: fixed

- **Found by** an independent model test of copies: 37 of 64 runs failed with the source 500 ms away.
- **Cause.** `WatermarkHint::read_newest` lists the hint and then reads it, and the sequencer replaces it every 2 s. One of its two callers ignored that error.
- **Fix.** The function itself returns no hint if that is gone or corrupt, as the format promises.
- **Test.** `incremental_backup_ignores_a_hint_that_is_replaced_or_corrupt`.
