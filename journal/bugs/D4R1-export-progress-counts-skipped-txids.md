# D4R1: the progress of `export --history` counted skipped txids

Status: fixed

- **Found by** a model's search of the Rust code for the mistake of [R3I1](R3I1-restart-defeats-floor-steps-of-full-bucket.md): arithmetic that takes a difference of txids for a count or an age.
- **Symptom.** In a unit test, the bar stood at 100% after 2 of a million transactions, because an epoch's gap lay between those two. The exported rows were right.
- **Cause.** The bar's length and position were differences of txids.
- **Fix.** The export of a history shows its rows, its bytes and the elapsed time, like that of a snapshot.
- **Cost.** It shows no percentage and no remaining time.
- **Test.** `progress_of_a_history_does_not_count_skipped_txids` in `src/commands/bulk/export.rs`.

The rest of the search, by text patterns and reading:

| Code | Result |
|---|---|
| Lag in the status, metrics and alerts; triggers of flushes, compactions and splits | No difference of txids |
| A replica's catch-up, and the page plan of a replay | They only compare txids |
| The search for a txid's commit time | It bisects times |
| The table of request IDs | It keeps both halves of a txid |
| The age at which dead ranges are joined | Once the watermark has passed a gap, the ranges before it are joined early. A scan at a txid shortly before the gap then crosses their deletes, as on a new replica. That costs only time, and was neither measured nor changed |
| The simulator and `tools/measure_cold_reads.py` | They draw past txids uniformly, so in a store with gaps most draws name the same few states. Not changed |
