# HG53: `promote --force` followed a log that grew faster than it was read

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** Beside 500 writes/s, with 150 ms for a request and a source that failed listings or PUTs, the command never ended.
- **Cause.** The reading of an unsealed log ended only at a free slot, and its 32 concurrent GETs were slower than the writer.
- **Fix.** After 256 segments of an epoch, it probes slots at growing distances until two adjacent ones are free, and stops there. All that was committed before the probes is below.
- **Rejected.** More concurrent GETs, which only move the limit. A commit time as the limit, as in [HG35](HG35-forced-promotion-follows-log-without-end.md).
- **Cost.** About 15 sequential GETs for a lag of 10,000 segments. The reading may continue for half of that lag beyond the end that the log had.
- **Test.** `forced_promotion_ends_although_the_log_grows_faster_than_it_is_read`.

## The duration

After that fix, the same case took 158 s, and 165 s in a second run, while `docs/promotion.md` said "up to about a minute". The requests of the second run, at 113 segments/s on an overloaded machine:

| Phase | Segments | Time |
|---|---|---|
| Timeouts of failing listings: one of 16 s, the others of 3 s | | 38 s |
| Reading before the fence | 4,400 | 44 s |
| Copying them | 4,400 | 12 s |
| Reading after the fence, of what was committed meanwhile | 5,740 | 56 s |
| Copying them | 5,740 | 11 s |

Only the timeouts have a bound. The rest is proportional to the missing log, so any limit on it would drop readable writes. The document now states both parts. The code is unchanged, and none of these was built:

- **The fence before the first reading.** It would about halve this case. But a source that still serves would be stopped for the whole catch-up of an old backup.
- **The copier's 256 concurrent GETs for the readings.** A timeout in the final reading gives up writes, and on a slow link more concurrent GETs make one more likely.
- **Copying up to a probed segment before the first reading.** It risks no write, and by estimate halves the time. It adds a second path, and the time stays proportional to the lag.
