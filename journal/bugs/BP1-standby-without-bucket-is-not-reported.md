# BP1: the status was healthy while the only standby had lost the bucket

Status: fixed, except for a standby that has lost only its PUTs

- **Found by** an independent model test of the operator's signals.
- **Symptom.** The standby stayed ready and no alert fired. The next failover was an outage.
- **Cause.** A standby gets its headers from the holder, and made no request until its claim.
- **Fix.** It reads `store` every 10 s. While that fails it is unready, and has the problem `bucket_access`, which the status shows.
- **What it does not test.** PUTs, beyond the probe at its start, since an idle store makes none. A standby that has lost only the permission to write is not reported.
- **Cost.** One GET every 10 s for each standby.
- **Test.** `standby_without_the_bucket_is_reported_and_unready` in `crates/logkv-sequencer/tests/log/unusable_standbys.rs`. `test_standby_whose_puts_fail_is_reported` in `tests/known_issues` is an expected failure.
