# HG53: `promote --force` followed a log that grew faster than it was read

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** Beside 500 writes/s, with 150 ms for a request and a source that failed listings or PUTs, the command never ended.
- **Cause.** The reading of an unsealed log ended only at a free slot, and its 32 concurrent GETs were slower than the writer.
- **Fix.** After 256 segments of an epoch, it probes slots at growing distances until two adjacent ones are free, and stops there. All that was committed before the probes is below.
- **Rejected.** More concurrent GETs, which only move the limit. A commit time as the limit, as in [HG35](HG35-forced-promotion-follows-log-without-end.md).
- **Cost.** About 15 sequential GETs for a lag of 10,000 segments. The reading may continue for half of that lag beyond the end that the log had.
- **Test.** `forced_promotion_ends_although_the_log_grows_faster_than_it_is_read`.
