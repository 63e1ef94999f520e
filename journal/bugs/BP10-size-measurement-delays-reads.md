# BP10: the measurement of tenants' sizes delayed and failed other requests

Status: fixed

- **Found by** the project's measurement of what release 0.5 costs. It is a regression of [WA5](WA5-billed-size-is-sampled.md).
- **Symptom.** At multiple 1.5 of the peak mix, the get p99 was 32 to 153 ms instead of about 10. Three of seven runs failed or throttled up to 0.3% of the requests.
- **Cause.** The measurement ran on the background threads, which get only idle time on a node with reserved cores: on average 0.7 of them ran, and 3.5 waited. A page holds its tail's lock while it copies up to 4,096 keys.
  From reading, an append then waits for that thread, and the partition's reads wait behind the append. The ablations below fit that, but the lock's waits were not traced.
- **Fix.** It runs on the bulk threads, like other long reads.
- **Test.** `size_measurement_needs_no_background_thread` failed without the fix. It shows where the work runs, not the latency.

`tools/profile_benchmark.py` with `peak.toml` at multiple 1.5 for 100 s, two alternating runs of each variant. The two machines were otherwise idle.

| Machine | Variant | Get p99, ms | Write p99, ms |
|---|---|---|---|
| 1 | Release 0.4 | 8.0, 13.6 | 315, 311 |
| 1 | Background threads | 41, 43 | 281, 283 |
| 1 | No measurement for billing | 9.9, 8.6 | 283, 272 |
| 2 | Background threads | 153, 111 | 379, 422 |
| 2 | **Bulk threads** | 21.5 (with four times the steal time), 9.8 | 375, 268 |
| 2 | Stream threads | 14.3, 13.1 | 326, 295 |

The stream threads were rejected, although they did as well: a quota's measurements are not paced, so a tenant could delay the feed with them.
The wrong guess was that the measurement's CPU time mattered. It is 0.1 to 0.2 cores of 15.
