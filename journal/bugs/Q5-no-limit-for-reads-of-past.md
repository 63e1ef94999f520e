# Q5: the recovery workload had no limit for reads of the past

Status: fixed

- **Found by** a model's review of the tests.
- **Symptom.** `workloads/faults/recovery.toml` passed however many reads of the past failed after an outage.
- **Cause.** The workload was wrong, not the store. Its reads name the last txid that the generator knew up to 20 s ago. Across the outage of 15 s, that txid can have been replaced
  35 s ago, and the retention was 30 s. At multiple 0.005, 59 such reads got `history_expired`.
- **Fix.** The retention is 45 s, and reads of the past must succeed from 3 s after each outage, with the peak's p99 of 1 s from 5 s after it. At the same multiple, none failed.
