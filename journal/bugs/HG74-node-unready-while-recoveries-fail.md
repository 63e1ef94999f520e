# HG74: a starting node stays unready while only the PUTs under `log/` fail

Status: fixed

- **Found by** an independent model test of the readiness fix of [R2I3](R2I3-node-cannot-join-while-puts-fail.md), on the running programs.
- **Symptom.** The node answered `/readyz` with 503 in 12 of 12 probes, although it served reads at a txid like the ready nodes.
- **Cause.** A node leaves the bucket's request rate to a recovery, which it infers from a newest claim without a segment. The sequencers created such a claim every second, so the wait had no end.
- **Fix.** The node waits for one recovery that starts after it. Once a second new claim has appeared without a sequencer's welcome, that recovery has failed, and readiness depends on the bucket's log alone. The same script then got 200 in 12 of 12 probes.
- **Rejected.** Counting the claims without a segment in the bucket: an earlier outage may have left them, and the recovery after it needs the request rate.
- **Cost.** After a failed recovery, a probe of `/readyz` makes a starting node read the log beside the next one, as a request with a token already did.
- **Not covered.** An outage in which no further claim can be created has its own fix ([HG98](HG98-node-unready-after-last-claim-without-segment.md)).
- **Test.** `node_becomes_ready_while_each_recovery_fails` in `crates/logkv-compute/tests/tokens.rs`.
