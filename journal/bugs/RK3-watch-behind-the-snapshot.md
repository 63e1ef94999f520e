# RK3: the console showed an old value under "Latest" while its watch replayed a backlog

Status: fixed

- **Found by** an independent model test of the fix of P9, whose paused tabs resume with a backlog.
- **Symptom.** After 40 MB of writes, a put stayed invisible for 41 s over a link of 1 MB/s.
- **Cause.** Only a change above the snapshot's txid started a refresh, and the watch had to deliver the whole backlog first.
- **Fix.** A watch that advances to a txid below the snapshot's is behind, and that starts a refresh too. The same case now takes 1.8 s.
- **Rejected.** Showing "Latest" only once the watch has reached the snapshot's txid leaves the panels frozen, and makes the label of an
  idle prefix depend on the next progress event after each load.
- **Cost.** Up to one refresh a second while the watch is behind.
- **Test.** `test_change_is_shown_while_the_watch_is_behind_the_snapshot`.
