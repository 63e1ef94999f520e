# HG27: a planned move did not verify the time index

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** It fenced the source for a copy that lacked a time chunk. Reads at those times were `data_corrupt` until `rebuild-index`.
- **Cause.** The check before the fence covered the log, the index and the metadata, but not the chunks.
- **Fix.** It runs the check of `logkv verify` on them, for the base that it will promote.
- **Cost.** One listing, and one GET for each chunk.
- **What remains.** From reading: it reads only the newest archive of the usage. A copy may lack an hour's archive because its source does, which must not prevent a move.
- **Test.** `planned_move_reads_the_time_index_before_the_fence`.
