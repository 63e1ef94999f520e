# N3O7: delete markers make `backup`, `verify` and `rebuild-index` fail

Status: fixed

- **Found by** an independent model test of the fix of [R2I2](R2I2-delete-markers-stop-sequencer-start.md), on the running programs.
- **Symptom.** With 2.3 million delete markers under `index/`, all three failed with a timeout. Release 0.2 passed.
- **Cause.** The fix of [L19](L19-lost-last-segments.md) lists all of `index/` first, and only the sequencer tolerated a listing that does not end.
- **Fix.** The commands warn, name the markers, and continue.
- **Cost.** On such a bucket they wait for the timeout, and miss a loss that only a manifest proves.
- **Test.** `store_is_verified_although_listings_of_the_index_time_out` in `crates/logkv-index/tests/index/backups.rs`.
