# R3I1: after a restart of the sequencer, a shorter retention does not free a full bucket

Status: open

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** The unindexed tail starts with an epoch's first write, the log fills the bucket before a flush, and the operator shortens the retention. With 0.5 MB of live values in a bucket of 64 MiB, writes still get 429 after 300 s; without the restart they resume after 140 s. With 16 MiB, they resume after 130 s instead of 70 s. No data is lost. A store in format 2 is unaffected.
- **Cause.** By reading: `list_floor_steps` in `crates/logkv-log/src/sequencer/retention/floor.rs` doubles a distance in txids, up to 2^31. The gap of txids before an epoch (e25f8bd) can be longer, so every step resolves to the first segment, which defeats the improvement of H8 (997abc3).
- **Fix.** None was attempted, for lack of time. Doubling a count of segments would not depend on txids.
- **Test.** `test_shorter_retention_frees_full_bucket_after_restart_of_sequencer` in `tests/known_issues`, an expected failure.
