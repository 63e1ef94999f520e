# HG140: on a striped bucket, commits wait for slow or failing HEADs

Status: fixed

- **Found by** an independent model test of the [checks with deadlines](../log-checks.md#release-06-checks-with-deadlines). It is a regression from release 0.5. No write is lost, and only stand-ins have stripes.
- **Cause.** A striped bucket gets no listings, so each commit waits for the slowest HEAD of every segment in the set. One bucket changes from listings to HEADs if those are slow, but nothing changes the other way.
- **Measured** with release builds on an overloaded machine: 4 stripes with the profile `reference`, about 105 transactions of 40 keys a second, and each fault for 6 s. No write failed.

| Fault | Median write in 0.5, ms | Now |
|---|---|---|
| None, five periods | 213 to 341 | 224 to 971 |
| One stripe's HEADs take 1 s longer, two runs | 212, 214 | 1,364, 1,407 |
| Every request of the log takes 1 s longer, two runs | 2,189, 2,216 | 2,928, 3,446 |
| Half of the HEADs fail | 220 | 468 |
| Every HEAD fails | 258 | 4,197; the writes appear to wait for the fault's end |

The first row is noisy, but it shows no gain on 4 stripes, where the sequencer now sends up to 1,800 HEADs a second instead of about 400 listings. The gain was measured on 24.

- **Fix.** For 1 s after a HEAD has taken two uploads' time or has missed a durable segment, a striped log gets listings too. In virtual time on 4 stripes, the median write takes 269 ms while every HEAD takes 1 s longer,
  and 189 ms while all fail (`commits_on_stripes_do_not_wait_for_slow_or_failing_heads`). The table's runs were not repeated, and a delay of every request still costs more than in release 0.5.
