# HG34: sequential puts waited for the timer of the lease probes

Status: fixed

- **Found by** an independent model test of the fix of [DL18](DL18-writes-acknowledged-after-loss-in-handoff.md), on the running programs.
- **Symptom.** On a fast bucket and a loaded machine, 40 to 50% of one writer's puts took up to 50 ms. The p90 was 52 ms instead of 11 ms.
- **Cause.** An upload requested its probe before it read its own start. The probe runs on another thread, so it could start first, and then did not count.
- **Fix.** The upload reads its start, and then requests the probe.
- **Test.** `probe_that_starts_within_its_request_counts_for_the_upload`, whose waker runs the probe and advances the virtual time. It fails with the earlier order. In one rerun of the tester's script, 0.6% of 1,462 puts took over 30 ms, and the p90 was 14 ms.
