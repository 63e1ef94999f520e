# L4: a missing chunk of the time index resolved to txid 0

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** Gets at a time were 404, scans were empty, and `restore --as-of TIME` deleted every key. `verify`
found no problem. An interrupted `rebuild-index` caused the same state from a corrupt chunk.

**Cause.** A lookup took the next chunk without checking that it starts before the time, and its `None` meant "expired",
which is txid 0 below a floor of 0. `verify` read only the chunks that exist. `rebuild-index` deleted corrupt chunks
first.

**Fix.** A lookup fails with `data_corrupt` and the name of the missing chunk, unless the floor has passed the time. The
same error was `unavailable` for a corrupt or missing last chunk. `verify` and `backup` require that the chunks resolve
every time from the floor on. `rebuild-index` fills exactly the gaps, names a replacement by the next segment if the
corrupt chunk has its name, and deletes afterwards. It deletes a corrupt checkpoint only after it has restored a state
as new without it, since the name may be the last proof of lost segments.

**Attempts and wrong guesses.** Archiving the whole index again, as before, does not repair a gap if the new chunks end
later than the next intact one, which a lookup then still takes.

**Cost.** The floor waits while its time is in a gap, and reports that. Each round of a backup reads the chunks once
more.

**Test.** `damaged_time_chunk_is_an_error_until_it_is_restored` and
`corrupt_checkpoint_is_kept_while_it_proves_the_loss_of_a_segment` in the log tests. No test has a chunk that expires
during a backup.
