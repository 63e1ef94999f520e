# HG34: sequential puts waited for the timer of the lease probes

Status: fixed

- **Found by** an independent model test of the fix of [DL18](DL18-writes-acknowledged-after-loss-in-handoff.md), on the running programs.
- **Symptom.** On a fast bucket and a loaded machine, 40 to 50% of one writer's puts took up to 50 ms. The p90 was 52 ms instead of 11 ms.
- **Cause.** An upload requested its probe before it read its own start. The probe runs on another thread, so it could start first, and then did not count.
- **Fix.** The upload reads its start, and then requests the probe.
- **Test.** None that is regular: virtual time does not advance between the two steps, and a test in real time would measure the machine. In one rerun of the tester's script, 0.6% of 1,462 puts took over 30 ms, and the p90 was 14 ms.
