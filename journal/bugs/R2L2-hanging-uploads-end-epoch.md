# R2L2: 3 s of hanging segment uploads end the epoch and fail writes

Status: fixed

- **Found by** an independent model review of the fix of [D2L1](D2L1-segments-on-slow-link.md), on the running programs. It is a regression of that fix.
- **Symptom.** Under 40 puts of 70 kB a second, segment uploads took 0.7 s longer, and those that started within 3 s hung. The sequencer ended its epoch, and about 40 puts
  got `outcome_unknown`. Release 0.2 keeps the epoch and fails none. The acknowledged writes were not checked.
- **Cause**, by reading. The first timeout, after 5 s, lowers the upload limit (`logkv-storage/src/upload_limit.rs`). The oldest segment's repetition then waits for the later uploads,
  which still hang and may have no duplicates, until the 8 s for a commit have passed.
- **Fix.** Without an upload's progress, a first timeout does not tell hanging requests from a slow link. So the timeouts of the sequencer's uploads lower the limit only from
  10 s after the upload's start. An epoch that ends lowers it as before, since that abandons its uploads. Until then segments are repeated as in release 0.2.
- **Rejected on paper.** Exempting only the oldest segment keeps the epoch. The 80 others would then start from a limit of one that doubles in each round of 0.9 s, and reach the nodes' timeout.
- **Cost.** A slow link costs each sequencer process one epoch before the limit applies.
- **Test.** `uploads_that_hang_for_seconds_fail_no_write_and_keep_the_epoch` in `crates/logkv-sequencer/tests/log/slow_uploads.rs`.
  Without the fix, it ends in epoch 2.
