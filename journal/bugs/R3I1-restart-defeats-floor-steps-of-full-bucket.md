# R3I1: after a restart of the sequencer, a shorter retention does not free a full bucket

Status: fixed

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** The unindexed tail starts with an epoch's first write, the log fills the bucket before a flush, and the operator shortens the retention. With 0.5 MB of live values in a bucket of 64 MiB, writes still get 429 after 300 s; without the restart they resume after 140 s. With 16 MiB, they resume after 130 s instead of 70 s. No data is lost. A store in format 2 is unaffected.
- **Cause.** `list_floor_steps` in `crates/logkv-sequencer/src/retention/floor.rs` doubled a distance in txids, up to 2^31. The gap of txids before an epoch (e25f8bd) can be longer, so every step resolves to the first segment, which defeats the improvement of H8 (997abc3).
- **Fix.** The steps double a count of the segments that hold writes. [D4R1](D4R1-export-progress-counts-skipped-txids.md) is the search for the same mistake elsewhere.
- **Cost.** None.
- **Test.** `floor_steps_do_not_depend_on_a_txid_gap` in `crates/logkv-sequencer/tests/log/full_bucket.rs`, with a gap before the tail and one inside it. The reported case then accepted writes again, in a run of 160 s.
  With steps in txids, the test sees 2 floors instead of at least 5.
