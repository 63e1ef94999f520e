# L17: a disk-level clone passes for its original

Status: open

**Found by** an independent test of the operator's tools, with a clone that keeps modification times.

**Symptom.** The clone's nodes join the original's sequencer, so a put to the clone overwrites the original's key. The clone's tokens work on the original.

**Cause.** The clone has the same URL, bytes and modification times, and its newest claim names the original's sequencer. No read of the bucket tells the two apart.

**Attempt.** In its first handshake, a process created a random object, which the sequencer had to find in its own bucket. On real processes the clone then no longer joined the original.
It was withdrawn for two reasons:

- Two simulator scenarios failed with it, for causes that were not found: `planned_handoff_hardly_delays_a_request` (a get took 350 ms) and `partition_of_the_sequencer_moves_no_shard` (one replica moved).
  The first also fails on some schedules without it. The second failed in all four runs with it and in none of four without, so it is probably an effect of the later joins. A standby's two connections must share one such test, or it is listed before it receives heartbeats.
- It does not separate the tokens, or the identity that clients check.

**Next.** Find those causes. For tokens, name the claim of the issuing epoch, which the original's bucket lacks for every token of the clone.

`test_put_to_cloned_bucket_leaves_original_unchanged` in `tests/known_issues` shows what is still open, as an expected failure.
