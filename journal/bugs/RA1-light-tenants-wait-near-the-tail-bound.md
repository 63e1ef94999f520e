# RA1: light tenants are refused after an outage, and wait near the tail's bound

Status: open

- **Symptom after an outage.** After over 10 s without commits, a burst takes a shard to "admits 0 bytes/s" until its next flush, although its indexer works. Light tenants are then refused like the heavy ones.
  With 2,000 writes/s and `--max-tail-records=20000`, 77% to 99% of the writes failed 2 to 6 s after a pause of both nodes for 12 s, and all of them 4 to 8 s after such a pause of the sequencer. Release 0.5 did the same. The load average was 150.
- **Cause.** `ShardLoad::is_stalled` takes the age of the tail's oldest slice, which includes the outage.
- **Symptom near the bound.** With index PUTs that take 2 s, `--max-tail-records=12000` and an import of 3 MB transactions, the light tenants' write p99 was 2.5 s, and none failed. In release 0.5 it was 0.3 s.
- **Cause.** The import may fill the tail until the shard's rate is below what the light tenants offer. Each of its transactions was 7.5% of that bound, so the default bound should show less of it.
- **Possible fixes.** Leave outages out of the age, and give the rate a floor at what the light tenants offer ([write-rates.md](../write-rates.md#open)).
- **Tests.** `test_burst_after_an_outage_refuses_no_write_of_a_light_tenant` is an expected failure in `tests/known_issues`. Its control, the same burst without the pause, refuses none. The second symptom has no test.
