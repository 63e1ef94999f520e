# WA7: the usage falls behind the log after failovers

Status: fixed

**Found by** an independent model test of the usage and the quotas.

**Symptom.** After 8 failovers during 400 writes/s, the usage fell behind without end (670 s) beside a healthy status. A tenant reached 26 times its quota, and a deleted tenant's bytes stayed in the bucket.

**Cause.** A successor read the uncounted segments 8 at a time, and stopped for a commit after each 128: about 50 a second, of a log that grows by 100. It kept the writes of only 8,192 of its own segments, and then had to read those too.
The measurements for quotas were scheduled at the end of the recorder's pass, from the recorded totals.

**Fix.**

- A term adds up its own segments by tenant and hour, whatever the recorder does. So it never reads them, and only the predecessors' segments are a backlog.
- The backlog is one stream of reads, limited by the bucket client's 128 catch-up requests, which continues during the commits. A record follows each second of it. If it is over 10 s old, it starts with the term.
- The scheduler of measurements is a loop of its own, which sends no request to the bucket. It adds the term's sums to the totals. While the totals are unreadable or the backlog is over 10 s old,
  it distrusts every size of an earlier term, and so measures each tenant with a quota once.
- The status reports the age of the oldest uncounted segment, whatever the cause.

A segment is still deleted only after it is counted, since it is the only record of its writes. The count is now seconds behind, so that delays no erasure.

**Wrong guesses.** A first version read the backlog at the start of every term, which `successor_reads_the_segments_that_replicas_need_before_it_is_active` forbids. The age first came from the time index alone,
which ends at the retention floor, so a store with a retention of 5 s never reported a lag.

**Cost.** Up to 128 concurrent GETs after a takeover, instead of 8.

**Tests.** `counting_keeps_up_with_a_full_rate_of_segments_through_many_takeovers` in `crates/logkv-sequencer/tests/log/usage.rs`, and
`quota_applies_and_status_reports_the_lag_while_nothing_can_be_counted` in `crates/logkv-simulator/tests/simulation/usage.rs`.
