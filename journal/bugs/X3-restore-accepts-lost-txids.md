# X1 to X4, X7, N5O1 and N5O2: a restored store reuses or answers lost txids

Status: fixed

**Found by** independent model tests of restores, except X4, which was found by reading.

| Bug | Trigger | Cause |
|---|---|---|
| X1 | A write waits while a restored backup of format 2 starts | The gap depended on the committed format |
| X2 | Release 0.2 has made the copy | A copy was recognized by a marker of 0.3 |
| X3 | The clocks have stepped forward since the backup | The gap came from the commit clock, which holds a step back |
| X4 | Over a million writes per second | Nothing kept txids behind the clock |
| X7 | A tool truncates a txid to 31 bits | Ordinary gaps were readable |
| N5O1 | A restore in place keeps the first claim | A cursor named its store by modification times |
| N5O2 | The copy was taken between the upgrade and the next write | No gap named the original yet |

**Fix.** No copy is recognized any more. Every epoch starts at its claim's time, and every gap is refused ([design](../txid-ranges.md)).

**Tests.** Those of `sequencer/commit/txid_range.rs`, `crates/logkv-sequencer/tests/log/restores.rs`, `crates/logkv-server/tests/api/txid_gaps.rs` and `tests/python/test_restores.py`.
Some of them failed when the wait for the next second, the search for dropped gaps and the checks of cursors, `read_txid` and clients were removed together.
