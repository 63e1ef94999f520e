# DL21: the repeat of a failed `promote --force` dropped readable writes

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** The first run could not reach the source, and failed after its claim in the copy. The source returned with a new epoch. The repeat fenced it, exited with 0, and lacked 20 of 20 readable writes.
- **Cause.** The first run's claim had taken that epoch in the copy, and the transfer treated the conflict as success. From reading, the same held if the first run had written the segment that ends the copy's log.
- **Fix.** A run that reads a segment which another run's claim or segment excludes fails, before the fence if the segment exists by then. The error names the two remedies: a new copy, which loses nothing, or `--through`.
- **Rejected.** Keeping those writes in this copy. The first run may only be paused, and would take the source's first segment of that epoch for its own. A claim cannot be replaced either.
- **Cost.** Such a repeat needs a decision of the operator, even if the excluded segments have no write.
- **Test.** `repeat_neither_fences_nor_drops_the_segments_that_an_earlier_run_has_excluded`.
