# DL6: a standby acknowledged writes on a log with a gap

Status: fixed

- **Found by** an independent model test of the commit path.
- **Symptom.** Under load, the bucket lost its last 0.6 s of objects. The standby took over and acknowledged writes without end, and after a restart the store refused to recover.
- **Cause.** Two inexact checks. The holder could commit for 300 ms after a loss ([L18](L18-survivors-of-a-restore-in-place.md)), and its standby applied those headers. The successor then checked only the segments
  that overlapped the last one, all of which had landed after the loss. It checked them once, at its claim, and not at all after a planned handoff.
- **Fix.** One rule for every commit: each earlier segment whose presence no other implies must be found by a request that started no earlier than the upload. A successor's set starts with the last segments of the earlier epochs,
  after a failure or a handoff alike. Before its first commit it also lists the log from the newest checkpoint, which finds the gap that a holder of release 0.4 has passed.
- **The same mistake elsewhere.** The checks before a checkpoint or a deletion covered only the last committed segment, and now cover the set. An abandoned attempt of a hedged upload could land again after the loss, and hide it.
  Such an upload now implies no earlier segment, until 32 more have followed it.
- **Cost.** Up to 1.8 listings for each upload, and about 15 ms at the p99 of overlapping writes. [log-checks.md](../log-checks.md) has the figures, and the designs that lost.
- **Tests.** `crates/logkv-sequencer/tests/log/log_checks.rs`, and `upload_of_a_usage_record_does_not_hide_an_older_copy` in `bucket_mistakes.rs`, which no longer waits for 300 ms.
