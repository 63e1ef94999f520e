# RA1: light tenants wait near the tail's bound

Status: open in part

- **Fixed: after an outage.** After over 10 s without commits, a burst took a shard to "admits 0 bytes/s" until its next flush, although its indexer worked. With 2,000 writes/s and `--max-tail-records=20000`, 77% to 99% of the writes failed
  2 to 6 s after a pause of both nodes for 12 s, as in release 0.5. The tail's age included the outage. It now advances only with the log, and a shard is stalled only after 10 s of that time without a flush.
  `burst_after_an_outage_refuses_no_write_of_a_light_tenant` is now a regular test of the sequencer, in virtual time.
- **Open: near the bound.** With index PUTs that take 2 s, `--max-tail-records=12000` and an import of 3 MB transactions, the light tenants' write p99 was 2.5 s, and none failed. In release 0.5 it was 0.3 s.
- **Cause.** The import may fill the tail until the shard's rate is below what the light tenants offer. Each of its transactions was 7.5% of that bound, so the default bound should show less of it.
- **Failed attempt.** Oversized writes were refused from a pressure of 0.75. In virtual time, with a bound of 12 MiB, flushes of 4 s, 9 MB/s of 900 KiB writes and 150 kB/s of small ones, 1,197 of 2,000 small writes succeeded instead of 1,038.
  The probable reason is that the import fills the tail before it is 2 s old, where the pressure then jumps.
- **Possible fix.** Give the rate a floor at what the light tenants offer ([write-rates.md](../write-rates.md#open)). This symptom has no test.
