# BP1: the status was healthy while the only standby had lost the bucket

Status: fixed

- **Found by** an independent model test of the operator's signals.
- **Symptom.** The standby stayed ready and no alert fired. The next failover was an outage.
- **Cause.** A standby gets its headers from the holder, and made no request until its claim. A first fix only read an object, and so missed a standby that had lost its PUTs.
- **Fix.** It creates `checkpoints/probes/standby` every 10 s. After the first time the condition fails, which takes the permission to write and stores nothing, and it reads the object back.
  While that fails it is unready, and has the problem `bucket_access`, which the status shows. A full bucket is no such failure, and this PUT spends no reserve.
- **Rejected.** Repeating the PUT of the holder's claim, which would recreate it in a bucket that has lost it. A test only when the status is read, whose first answer would be stale.
- **Cost.** One PUT and one GET every 10 s for each standby, also in an idle store. The two tests of an idle store's PUTs now exempt this name. A policy that denies only other prefixes is not noticed.
- **Tests.** `standby_whose_puts_fail_is_reported_and_unready`, `standby_without_the_bucket_is_reported_and_unready` and `standby_of_a_full_bucket_stays_ready_and_spends_no_reserve` in `crates/logkv-sequencer/tests/log/unusable_standbys.rs`.
