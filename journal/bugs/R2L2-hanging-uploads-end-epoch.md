# R2L2: 3 s of hanging segment uploads end the epoch and fail writes

Status: open

- **Found by** an independent model review of the fix of [D2L1](D2L1-segments-on-slow-link.md), on the running programs. It is a regression of that fix.
- **Symptom.** Under 40 puts of 70 kB a second, segment uploads took 0.7 s longer, and those that started within 3 s hung. The sequencer ended its epoch, and about 40 puts
  got `outcome_unknown`. Release 0.2 keeps the epoch and fails none. The acknowledged writes were not checked.
- **Cause**, by reading. The first timeout, after 5 s, lowers the upload limit (`logkv-storage/src/upload_limit.rs`). The oldest segment's repetition then waits for the later uploads,
  which still hang and may have no duplicates, until the 8 s for a commit have passed.
- **Fix.** None was attempted. The oldest uncommitted segment could be exempt from the limit. The fix of D2L1 stays, since without it a slow link commits nothing.
- **Test.** `test_segment_uploads_that_hang_for_3_s_fail_no_write` in `tests/known_issues`, an expected failure. It passes with release 0.2, and with values of 700 bytes, whose segments are not under the limit.
